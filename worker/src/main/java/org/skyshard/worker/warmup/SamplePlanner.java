package org.skyshard.worker.warmup;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.Planner;
import org.skyshard.planner.api.PlanningContext;
import org.skyshard.planner.api.SingleReleaseContext;
import org.skyshard.storage.release.ReleaseManifest;

/** Plans the queries of {@code queries.sql} in a child process, because a worker never loads Calcite. */
final class SamplePlanner {
    private SamplePlanner() {}

    static List<QueryPlan> planQueries(ReleaseManifest manifest) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "-Xmx128m",
                        "-Xlog:disable",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SamplePlanner.class.getName())
                .redirectError(Redirect.DISCARD)
                .start();
        try (InputStream input = process.getInputStream()) {
            try (OutputStream output = process.getOutputStream()) {
                output.write(manifest.toBytes());
            }
            List<QueryPlan> plans = new ArrayList<>();
            for (QueryPlan plan; (plan = QueryPlan.parseDelimitedFrom(input)) != null; ) {
                plans.add(plan);
            }
            int exitStatus = process.onExit().join().exitValue();
            if (exitStatus != 0) {
                throw new IOException(
                        "the planner process ended with status " + exitStatus + " after " + plans.size() + " plans");
            }
            return plans;
        } finally {
            process.destroyForcibly();
        }
    }

    /** Reads a manifest from standard input, and writes length-delimited plans to standard output. */
    static void main() throws IOException {
        PlanningContext context = new SingleReleaseContext(
                ReleaseManifest.parse(System.in.readAllBytes()).getSchema());
        Planner planner = new Planner();
        String queries =
                Resources.toString(Resources.getResource(SamplePlanner.class, "queries.sql"), StandardCharsets.UTF_8);
        for (String sql : queries.strip().split(";")) {
            planner.plan(sql, context).plan().writeDelimitedTo(System.out);
        }
        System.out.flush();
    }
}
