package org.skyshard.cluster.release;

import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * What must hold in the catalog version that a drop replaces.
 *
 * @param manifestHash the release's expected manifest hash, or null for whichever release has the name
 * @param unlessCurrent whether the drop fails for the current release
 */
public record DropCondition(@Nullable String manifestHash, boolean unlessCurrent) {
    public static final DropCondition NONE = new DropCondition(null, false);

    void checkIdentity(ReleaseRecord release) {
        if (manifestHash != null && !manifestHash.equals(release.getManifestHash())) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "release " + release.getName() + " is not the one with manifest hash " + manifestHash);
        }
    }

    void checkCurrentName(CatalogSnapshot snapshot, ReleaseRecord release) {
        if (unlessCurrent && snapshot.catalog().getCurrentName().equals(release.getName())) {
            throw new SkyshardException(ErrorCode.CONFLICT, "release " + release.getName() + " is current");
        }
    }
}
