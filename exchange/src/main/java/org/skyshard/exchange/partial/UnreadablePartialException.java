package org.skyshard.exchange.partial;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.Partial;

/** A partial result that is lost, corrupt or unreachable, so that its units have to run again. */
public final class UnreadablePartialException extends SkyshardException {
    private static final long serialVersionUID = 1;

    private final String partialName;

    public UnreadablePartialException(Partial partial, SkyshardException cause) {
        super(
                ErrorCode.UNAVAILABLE,
                "cannot read a partial result from " + partial.getHolderId() + ": " + cause.getMessage(),
                cause);
        this.partialName = partial.getName();
    }

    public String getPartialName() {
        return partialName;
    }
}
