package org.skyshard.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes manifests that replace a generated release's tables by exported ones. Each version keeps the table {@code shared} of its base. */
public final class DerivedManifest {
    private static final String SHARED_TABLE =
            "{name: shared, kind: partitioned, id_column: object_id, ra_column: ra, dec_column: dec, files: object/*.parquet}";

    private DerivedManifest() {}

    /** Returns the manifest's path. The first version of a lineage adds the shared table. */
    public static String writeManifest(Path exportDirectory, String name, String baseName, boolean addsSharedTable) {
        String manifest = """
        release: %s
        base: %s
        tables: [{name: object, mode: replace, files: object/*.parquet},
          {name: detection, mode: replace, files: detection/*.parquet},
          {name: visit, mode: replace, files: visit/*.parquet}, %s]
        """.formatted(name, baseName, addsSharedTable ? SHARED_TABLE : "");
        try {
            return Files.writeString(exportDirectory.resolve(name + ".yaml"), manifest)
                    .toString();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
