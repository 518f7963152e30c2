package org.skyshard.coordinator.job.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.storage.release.ReleaseManifest;

/** What a later version has stored is refused, not misread. */
class UnknownVersionTest {
    /** A protocol buffer whose field 1, the format version of every stored message, is 99. */
    private static final byte[] MESSAGE = {8, 99};

    @Test
    void refusesAJobRecord() {
        String id = JobIds.createId("user", 0);
        JobStore jobs = new JobStore(createStore(JobIds.getRecordPath(id)), null, null);
        assertThatThrownBy(() -> jobs.findRecord(id)).hasMessageContaining("format version 99");
    }

    @Test
    void refusesACatalog() {
        CatalogStore catalog = new CatalogStore(createStore("/releases/catalog"));
        assertThatThrownBy(() -> catalog.setDraining("worker-0", true)).hasMessageContaining("format version 99");
    }

    @Test
    void refusesAManifestAndAPlacement() {
        assertThatThrownBy(() -> ReleaseManifest.parse(MESSAGE)).hasMessageContaining("format_version=99");
        assertThatThrownBy(() -> Placement.parseBytes(MESSAGE)).hasMessageContaining("format version 99");
    }

    @Test
    void refusesABatch() {
        byte[] bytes = BatchCodec.encode(new Batch(0, List.of()));
        bytes[0] = 99;
        assertThatThrownBy(() -> BatchCodec.decode(bytes)).hasMessageContaining("version is 99");
    }

    private static MetadataStore createStore(String path) {
        MetadataStore store = new LaggingMetadataStore(new HashMap<>(Map.of(path, new VersionedValue(MESSAGE, 0))));
        store.awaitWriteBarrier();
        return store;
    }
}
