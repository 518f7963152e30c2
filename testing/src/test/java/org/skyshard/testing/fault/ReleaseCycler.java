package org.skyshard.testing.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.testing.DerivedManifest;

/** Acts as the operator: loads the next generation, publishes it and drops the previous one, repeating failed commands. */
final class ReleaseCycler {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(4);

    private final RecordingClient client;
    private final Generations generations;
    private final LoadSettings settings;
    private final List<Path> exportDirectories;
    private final AppendedTables appendedTables;
    private final Random random;
    private volatile int currentGeneration = -1;

    ReleaseCycler(
            RecordingClient client,
            Generations generations,
            LoadSettings settings,
            List<Path> exportDirectories,
            AppendedTables appendedTables) {
        this.client = client;
        this.generations = generations;
        this.settings = settings;
        this.exportDirectories = exportDirectories;
        this.appendedTables = appendedTables;
        this.random = new Random(settings.seed);
    }

    int getCurrentGeneration() {
        return currentGeneration;
    }

    /** Returns false if a step did not succeed within its timeout; the record then ends with a failed step. */
    boolean replaceRelease() {
        int generation = currentGeneration + 1;
        if (!repeatStep(Request.Operation.LOAD, generation, releases -> loadRelease(releases, generation))
                || !repeatStep(Request.Operation.PUBLISH, generation, releases -> {
                    releases.publishRelease(generations.getName(generation));
                    return true;
                })) {
            return false;
        }
        currentGeneration = generation;
        if (generation == 0) {
            return true;
        }
        Concurrency.sleepFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(8000)));
        return repeatStep(
                Request.Operation.DROP,
                generation - 1,
                releases -> dropRelease(releases, generations.getName(generation - 1)));
    }

    private boolean repeatStep(Request.Operation operation, int generation, Predicate<ReleaseClient> step) {
        long deadlineMicros = client.getMicros()
                + STEP_TIMEOUT.multipliedBy(settings.timeoutFactor).toNanos() / 1000;
        while (client.getMicros() < deadlineMicros) {
            Request request = new Request(operation, client.chooseCoordinator(random), -1, generation, "");
            Reply reply = client.recordCall(
                    request,
                    client.getMicros(),
                    tap -> step.test(new ReleaseClient(tap)) ? Reply.SUCCESS : Reply.createJob("", "PENDING"));
            if (reply.equals(Reply.SUCCESS)) {
                return true;
            }
            Concurrency.sleepFor(Duration.ofSeconds(1));
        }
        return false;
    }

    private static boolean dropRelease(ReleaseClient releases, String name) {
        try {
            return releases.dropRelease(name);
        } catch (SkyshardException failure) {
            if (failure.getCode() == ErrorCode.NOT_FOUND) {
                return true;
            }
            throw failure;
        }
    }

    private boolean loadRelease(ReleaseClient releases, int generation) {
        String name = generations.getName(generation);
        int variant = Generations.getVariant(generation);
        if (releases.listReleases().stream()
                .anyMatch(release -> release.name().equals(name) && release.state() == ReleaseState.STAGED)) {
            return true;
        }
        if ((settings.appendsRows || (settings.loadsFiles && settings.derivesReleases)) && generation > 0) {
            releases.loadRelease(
                    new LoadRequest(writeDerivedManifest(generation), settings.createLoadOptions()), _ -> {});
        } else if (settings.loadsFiles && generation % 2 == 1) {
            releases.loadRelease(
                    new LoadRequest(writeManifest(exportDirectories.get(variant), name), settings.createLoadOptions()),
                    _ -> {});
        } else {
            releases.generateRelease(settings.createGenerateRequest(name, variant), _ -> {});
        }
        return true;
    }

    private String writeDerivedManifest(int generation) {
        Path manifest = Path.of(DerivedManifest.writeManifest(
                exportDirectories.get(Generations.getVariant(generation)),
                generations.getName(generation),
                generations.getName(generation - 1),
                generation,
                generation == 1));
        if (!settings.appendsRows) {
            return manifest.toString();
        }
        try {
            Path extendedManifest = manifest.resolveSibling("append-" + generation + ".yaml");
            if (!Files.exists(extendedManifest)) {
                Files.writeString(
                        extendedManifest, Files.readString(manifest) + appendedTables.writeManifestEntries(generation));
            }
            return extendedManifest.toString();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String writeManifest(Path exportDirectory, String name) {
        try {
            String manifest = Files.readString(exportDirectory.resolve("release.yaml"));
            return Files.writeString(
                            exportDirectory.resolve(name + ".yaml"),
                            manifest.replaceFirst("release: .*", "release: " + name))
                    .toString();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
