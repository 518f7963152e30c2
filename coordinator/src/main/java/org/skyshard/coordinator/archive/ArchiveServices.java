package org.skyshard.coordinator.archive;

import java.util.List;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.release.ReleaseManifest;

/** The services of a coordinator on which the archives are built. */
public record ArchiveServices(
        MetadataStore metadata, Membership membership, RpcChannels channels, ReleaseCatalog catalog) {
    CatalogStore getCatalogStore() {
        return new CatalogStore(metadata);
    }

    public ArchiveTransfers createTransfers(String url) {
        return new ArchiveTransfers(membership, channels, url);
    }

    public CatalogSnapshot readCatalog() {
        return getCatalogStore().readLatestCatalog();
    }

    /** The release may be deleted afterwards. */
    public ReleaseManifest loadManifest(ReleaseRecord release) {
        try (PinnedRelease pin = catalog.pinReleaseByHash(release.getManifestHash())) {
            return pin.getManifest();
        }
    }

    /** Fails if there is none. */
    List<NodeInfo> listWorkers() {
        List<NodeInfo> workers = membership.getWorkers();
        if (workers.isEmpty()) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "no worker is registered");
        }
        return workers;
    }
}
