package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.ManifestValue;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.reader.input.TableFile;

class FileSourceTest {
    /** A load that version 0.1.0 has stored resumes only if its inputs still hash as this text does. */
    @Test
    void hashesInputsAsTheFirstVersionDid() {
        List<TableFile> files = List.of(new TableFile(Path.of("/d/a"), "a"), new TableFile(Path.of("/d/b"), "b"));
        ManifestValue name = new ManifestValue("t", "m");
        LoadManifest manifest = new LoadManifest(
                "dr1",
                0.5,
                List.of(new LoadManifest.Table(
                        name,
                        TableKind.REPLICATED,
                        "",
                        files,
                        null,
                        null,
                        null,
                        null,
                        List.of(new LoadManifest.Column(
                                name, DataType.REAL, null, null, null, null, null, false, null)),
                        null,
                        false,
                        List.of(),
                        List.of(),
                        LoadManifest.Mode.NEW,
                        "",
                        null)),
                false);
        Hasher hasher = Hashing.sha256().newHasher();
        new FileSource(
                        manifest,
                        null,
                        null,
                        LoadOptions.DEFAULT,
                        (_, file) -> InputSplit.newBuilder()
                                .setTable(1)
                                .setPath(file.path().toString())
                                .setName(file.name())
                                .setFileSize(2)
                                .setModifiedMillis(3)
                                .setChangedNanos(4)
                                .build(),
                        InputWatchdog.fromSettings(Settings.EMPTY))
                .hashInputs(hasher);
        String expected = """
                LoadManifest[release=dr1, overlapDegrees=0.5, tables=[Table[name=ManifestValue[text=t, location=m], \
                kind=REPLICATED, description=, files=[TableFile[path=/d/a, name=a], TableFile[path=/d/b, name=b]], \
                idColumn=null, raColumn=null, decColumn=null, parent=null, columns=[Column[name=ManifestValue[text=t, \
                location=m], type=REAL, unit=null, ucd=null, description=null]]]]]\
                [table: 1\npath: "/d/a"\nname: "a"\nfile_size: 2\nmodified_millis: 3
                , table: 1\npath: "/d/b"\nname: "b"\nfile_size: 2\nmodified_millis: 3
                ]""";
        assertThat(hasher.hash()).isEqualTo(Hashing.sha256().hashString(expected, StandardCharsets.UTF_8));
        assertThat(LoadOptions.DEFAULT).hasToString("LoadOptions[replication=null, chunkSize=null, gridOrder=null]");
    }
}
