package org.skyshard.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.release.LoadRecord;

class ArchiveKeysTest {
    @ParameterizedTest
    @ValueSource(strings = {"releases/3f81-aa", "releases/3f81-aa.0b1c"})
    void givesAFileOneKeyAfterAnyRestoresAndRelocations(String loadDirectory) {
        String key = ArchiveKeys.getKey(loadDirectory + "/object/rows/1.parquet");
        String directory = loadDirectory;
        for (String lineage : List.of(loadDirectory, "releases/other", loadDirectory)) {
            LoadRecord restore = new LoadRecord(
                    "releases/9c-bb" + ArchiveKeys.createDirectorySuffix(ArchiveKeys.getOrigin(lineage)), new byte[0]);
            String origin = ArchiveKeys.getOrigin(directory);
            for (LoadRecord load : List.of(restore, restore.createRelocatedRecord(new byte[0]))) {
                directory = ArchiveKeys.getRestoredDirectory(load.directory(), origin);
                assertThat(directory).startsWith(load.directory());
                assertThat(ArchiveKeys.getKey(directory + "/object/rows/1.parquet"))
                        .isEqualTo(key);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"jobs/1/result", "releases/a/../../jobs/1", "releases/a/@../b", "releases/a"})
    void refusesANameOutsideARelease(String name) {
        assertThatThrownBy(() -> ArchiveKeys.getKey(name)).hasMessageContaining("not the name of a release's file");
    }
}
