package org.skyshard.testing.tap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;

final class SampleReleases {
    /** Runs for hours. */
    static final String SLOW_QUERY =
            "SELECT SUM(SIN(a.ra * b.ra * c.ra)) FROM dr1.object a, dr1.object b, dr1.object c";

    /** Runs for hours in one chunk of {@code dr1}. The other worker completes its chunks, so the query has an estimated completion. */
    static final String PARTLY_SLOW_QUERY = "SELECT SUM(SIN(o.ra * a.seeing * b.seeing * c.seeing))"
            + " FROM dr1.object o LEFT JOIN dr1.visit a ON a.seeing < o.ra"
            + " LEFT JOIN dr1.visit b ON b.seeing < o.ra LEFT JOIN dr1.visit c ON c.seeing < o.ra"
            + " WHERE SIN(RADIANS(o.dec)) > 0.95 AND COS(RADIANS(o.ra - 45)) > 0.9";

    static final String MARKUP = "<img src=x>&amp;]]>";

    private SampleReleases() {}

    /** Publishes {@code labels}, whose names are reserved or irregular and whose text looks like markup. */
    static void publishLabels(TapClient client, Path directory) throws IOException {
        Files.writeString(
                directory.resolve("label.csv"),
                "id,RAJ2000,DEJ2000,B-V,size,text\n1,10.5,-20.25,0.5,3," + MARKUP
                        + "\n2,10.6,-20.5,,,\"α, \"\"β\"\"\"\n");
        Path manifest = Files.writeString(directory.resolve("labels.yaml"), """
                release: labels
                overlap_arcsec: 60
                tables:
                  - name: label
                    kind: partitioned
                    files: [label.csv]
                    id_column: id
                    ra_column: RAJ2000
                    dec_column: DEJ2000
                    columns:
                      - {name: B-V, unit: mag, ucd: phot.color, description: "%s"}
                """.formatted(MARKUP));
        ReleaseClient releases = new ReleaseClient(client);
        releases.loadRelease(new LoadRequest(manifest.toString(), LoadOptions.DEFAULT), _ -> {});
        releases.publishRelease("labels");
    }

    /** Publishes {@code dr1}, a synthetic catalog of 20,000 objects in 48 chunks. */
    static void publishSurvey(TapClient client) {
        ReleaseClient releases = new ReleaseClient(client);
        releases.generateRelease(
                new GenerateRequest("dr1", 20_000, 1L, 5.0, null, null, null, null, new LoadOptions(1, null, 1)),
                _ -> {});
        releases.publishRelease("dr1");
    }
}
