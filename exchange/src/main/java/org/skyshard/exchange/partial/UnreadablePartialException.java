package org.skyshard.exchange.partial;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.Partial;

/** A partial result that is lost, corrupt or unreachable, so that its holder has to be checked. */
public final class UnreadablePartialException extends SkyshardException {
    private static final long serialVersionUID = 1;

    private final String partialName;
    private final SkyshardException readFailure;

    public UnreadablePartialException(Partial partial, SkyshardException cause) {
        super(
                ErrorCode.UNAVAILABLE,
                "cannot read a partial result from " + partial.getHolderId() + ": " + cause.getMessage(),
                cause);
        this.partialName = partial.getName();
        this.readFailure = cause;
    }

    /** Its code is CORRUPT_DATA if a file is damaged or missing. */
    public SkyshardException getReadFailure() {
        return readFailure;
    }

    public String getPartialName() {
        return partialName;
    }
}
