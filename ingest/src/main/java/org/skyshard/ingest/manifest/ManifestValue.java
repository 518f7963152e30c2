package org.skyshard.ingest.manifest;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** A scalar of the manifest and its position, such as {@code release.yaml, line 4, column 12}. */
public record ManifestValue(String text, String location) {
    public SkyshardException createError(String problem) {
        return new SkyshardException(ErrorCode.INVALID_INPUT, location + ": " + problem);
    }
}
