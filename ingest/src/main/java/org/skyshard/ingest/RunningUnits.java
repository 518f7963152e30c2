package org.skyshard.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.unit.LoadPhase;
import org.skyshard.ingest.unit.UnitRunner;

/**
 * The units that are queued or running on a worker. A unit outlives the call that started it, because the failure of any
 * worker or of the coordinator ends all calls, and a unit of a large load takes many minutes. Thread-safe.
 */
final class RunningUnits implements AutoCloseable {
    private record Key(PhaseKey phase, long fingerprint) {}

    private record Run(LoadPhase phase, Future<UnitResult> result) {}

    private final UnitRunner runner;
    private final ExecutorService executor;
    private final UnitWatchdog watchdog;
    private final Map<Key, Run> runs = new HashMap<>();

    RunningUnits(UnitRunner runner, ExecutorService executor, UnitWatchdog watchdog) {
        this.watchdog = watchdog;
        this.runner = runner;
        this.executor = executor;
    }

    /** Runs a unit, or joins its present run. */
    UnitResult runUnit(LoadPhase phase, UnitRequest request) throws ExecutionException, InterruptedException {
        while (true) {
            Run run = findOrStartRun(phase, request);
            try {
                UnitResult result =
                        watchdog.waitForResult(phase.getContext().getKey().getRelease(), run.result());
                if (!run.phase().equals(phase)) {
                    runner.countReuse();
                }
                return result;
            } catch (CancellationException e) {
                throw new SkyshardException(ErrorCode.UNAVAILABLE, "the unit was cancelled", e);
            } catch (ExecutionException e) {
                // The run of an earlier attempt may have failed on a producer that has been replaced since.
                if (run.phase().equals(phase)) {
                    throw e;
                }
            }
        }
    }

    synchronized List<Long> listUnits(PhaseKey phase) {
        removeFinishedRuns();
        return runs.keySet().stream()
                .filter(key -> key.phase().equals(phase))
                .map(Key::fingerprint)
                .toList();
    }

    synchronized void cancelUnit(PhaseKey phase, long fingerprint) {
        Run run = runs.remove(new Key(phase, fingerprint));
        if (run != null) {
            run.result().cancel(true);
        }
    }

    synchronized void cancelRelease(String release) {
        List.copyOf(runs.keySet()).stream()
                .filter(key -> key.phase().getRelease().equals(release))
                .forEach(key -> cancelUnit(key.phase(), key.fingerprint()));
    }

    @Override
    public void close() {
        executor.shutdownNow().forEach(unit -> ((Future<?>) unit).cancel(true));
    }

    private synchronized Run findOrStartRun(LoadPhase phase, UnitRequest request) {
        removeFinishedRuns();
        PhaseKey key = phase.getContext().getKey();
        Callable<UnitResult> unit =
                () -> watchdog.watchUnit(key.getRelease(), request, () -> runner.runUnit(phase, request));
        return runs.computeIfAbsent(new Key(key, request.getFingerprint()), _ -> new Run(phase, executor.submit(unit)));
    }

    private void removeFinishedRuns() {
        runs.values().removeIf(run -> run.result().isDone());
    }
}
