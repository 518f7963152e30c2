package org.skyshard.cluster.metadata;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** A commit that changed nothing because the precondition of one operation was false. */
public final class CommitConflictException extends SkyshardException {
    private static final long serialVersionUID = 1;

    private final int operationIndex;

    public CommitConflictException(int operationIndex, String message) {
        super(ErrorCode.CONFLICT, message);
        this.operationIndex = operationIndex;
    }

    /** Returns the index of the first operation that failed. */
    public int getOperationIndex() {
        return operationIndex;
    }
}
