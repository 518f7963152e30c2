package org.skyshard.storage.file;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** A CORRUPT_DATA failure: a file is missing, unreadable, or differs from what the manifest describes. */
public final class CorruptFileException extends SkyshardException {
    private static final long serialVersionUID = 1;

    private final String fileName;

    public CorruptFileException(String fileName, String problem, @Nullable Throwable cause) {
        super(ErrorCode.CORRUPT_DATA, "file " + fileName + ": " + problem, cause);
        this.fileName = fileName;
    }

    /** Returns the {@code StoredFile.name} of the replica to repair. */
    public String getFileName() {
        return fileName;
    }
}
