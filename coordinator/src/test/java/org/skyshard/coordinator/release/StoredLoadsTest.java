package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.coordinator.protocol.StoredLoad;

class StoredLoadsTest {
    @Test
    void readsItsOwnFormatVersionAndRefusesAnother() {
        StoredLoad.Builder load = StoredLoads.encodeOptions(LoadOptions.DEFAULT).setRelease("dr1");
        assertThat(parseLoad(load).getRelease()).isEqualTo("dr1");
        assertThatThrownBy(() -> parseLoad(load.setFormatVersion(99)))
                .hasMessage("a stored load has format version 99, expected 1");
    }

    private static StoredLoad parseLoad(StoredLoad.Builder load) {
        return StoredLoads.parseEntry(new VersionedValue(load.build().toByteArray(), 0))
                .load();
    }
}
