package org.skyshard.cluster.metadata;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * A commit that was sent but not answered, so it may have been applied. Delete nothing that it references; call
 * {@link MetadataStore#awaitWriteBarrier} and read the state back.
 */
public final class UnknownCommitOutcomeException extends SkyshardException {
    private static final long serialVersionUID = 1;

    public UnknownCommitOutcomeException(String message, @Nullable Throwable cause) {
        super(ErrorCode.UNAVAILABLE, message, cause);
    }
}
