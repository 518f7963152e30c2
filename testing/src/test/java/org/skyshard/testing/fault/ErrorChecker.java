package org.skyshard.testing.fault;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.skyshard.cluster.node.NodeRole;

/** Promises 2 and 5: a request fails only during a fault that excuses it, and only with an error that says so. */
final class ErrorChecker {
    /** How long a fault excuses errors after its nodes report that they are ready. */
    static final long RECOVERY_MICROS = 5_000_000;

    private static final Set<String> AVAILABILITY_CODES =
            Set.of("UNAVAILABLE", "CHUNKS_UNAVAILABLE", Reply.NO_CONNECTION, Reply.BROKEN_TRANSFER, Reply.TIMEOUT);
    private static final Set<Request.Operation> RELEASE_OPERATIONS =
            Set.of(Request.Operation.LOAD, Request.Operation.PUBLISH, Request.Operation.DROP);
    private static final Set<Fault.Kind> NONBLOCKING_KINDS = Set.of(
            Fault.Kind.FLIPPED_BYTES, Fault.Kind.FULL_DISK, Fault.Kind.FAILED_LINK, Fault.Kind.RESET_CONNECTIONS);
    private static final Pattern CHUNK_LIST = Pattern.compile("\\[\\d+(, \\d+)*]");

    private final RunRecord record;
    private final List<Event> drops;
    private final Map<String, Long> submitStartMicros = new HashMap<>();

    private ErrorChecker(RunRecord record) {
        this.record = record;
        drops = record.listEvents(Request.Operation.DROP);
        record.listEvents(Request.Operation.SUBMIT)
                .forEach(event -> submitStartMicros.put(event.reply().jobId(), event.startMicros()));
    }

    static List<Violation> findViolations(RunRecord record) {
        ErrorChecker checker = new ErrorChecker(record);
        List<Violation> violations = new ArrayList<>();
        Set<String> failedJobIds = new HashSet<>();
        for (Event event : record.events()) {
            boolean repeatsJobError = event.reply().phase().equals("ERROR")
                    && !failedJobIds.add(event.request().jobId());
            if (event.reply().errorCode().equals(Reply.TRUNCATED)) {
                violations.add(new Violation(Violation.Rule.PARTIAL_ANSWER, event.toString()));
            } else if (event.reply().hasError() && !repeatsJobError && !checker.isExcused(event)) {
                violations.add(new Violation(
                        Violation.Rule.FORBIDDEN_ERROR,
                        event + " during "
                                + record.listFaults(event.startMicros(), event.endMicros(), RECOVERY_MICROS)));
            }
        }
        record.events().stream()
                .filter(event -> RELEASE_OPERATIONS.contains(event.getOperation()))
                .max(Comparator.comparingLong(Event::endMicros))
                .filter(event -> !event.reply().equals(Reply.SUCCESS))
                .ifPresent(event -> violations.add(new Violation(Violation.Rule.STALLED_RELEASE, event.toString())));
        return violations;
    }

    /** Whether a fault removes the quorum, all replicas or the coordinator that the client chose. */
    static boolean blocksRequest(Fault fault, Request request) {
        return fault.causesOutage()
                || (!NONBLOCKING_KINDS.contains(fault.kind())
                        && !(fault.requiresRerouting() && request.operation() == Request.Operation.QUERY)
                        && fault.nodeIds().contains("coordinator-" + request.coordinatorIndex()));
    }

    private boolean isExcused(Event event) {
        Request request = event.request();
        Reply reply = event.reply();
        String code = reply.errorCode();
        if (code.equals("CHUNKS_UNAVAILABLE")
                && !CHUNK_LIST.matcher(reply.message()).find()) {
            return false;
        }
        if (reply.phase().equals("ERROR")) {
            return AVAILABILITY_CODES.contains(code)
                    && record
                            .listFaults(submitStartMicros.get(request.jobId()), event.endMicros(), RECOVERY_MICROS)
                            .stream()
                            .anyMatch(Fault::causesOutage);
        }
        if (RELEASE_OPERATIONS.contains(request.operation())) {
            return (code.equals("CONFLICT") && repeatsInterruptedLoad(event))
                    || (!code.equals("INTERNAL")
                            && !code.equals("INVALID_INPUT")
                            && !record.listFaults(event.startMicros(), event.endMicros(), RECOVERY_MICROS)
                                    .isEmpty());
        }
        if ((request.operation() == Request.Operation.ABORT
                        && event.reply().message().matches(".* in phase (COMPLETED|ERROR)")
                        && code.equals("FORBIDDEN"))
                || (request.operation().usesTable()
                        && !request.operation().createsTable()
                        && reply.reportsUnknownTable())
                || namesDroppedRelease(event)) {
            return true;
        }
        return AVAILABILITY_CODES.contains(code)
                && record.listFaults(event.startMicros(), event.endMicros(), RECOVERY_MICROS).stream()
                        .anyMatch(fault -> excusesError(fault, request, code));
    }

    private static boolean excusesError(Fault fault, Request request, String code) {
        if (fault.causesOutage()) {
            // A query that names its release needs no quorum.
            return fault.kind() != Fault.Kind.QUORUM_LOSS || request.generation() < 0;
        }
        if (blocksRequest(fault, request)) {
            return !code.equals(Reply.TIMEOUT)
                    && (!code.equals("CHUNKS_UNAVAILABLE") || fault.kind() == Fault.Kind.ISOLATION);
        }
        if (request.operation().readsTable() && code.equals(Reply.BROKEN_TRANSFER)) {
            return fault.affectsRole(NodeRole.WORKER);
        }
        return request.operation() == Request.Operation.QUERY
                ? code.equals(Reply.BROKEN_TRANSFER)
                        && (fault.affectsRole(NodeRole.WORKER)
                                || (fault.requiresRerouting()
                                        && fault.nodeIds().contains("coordinator-" + request.coordinatorIndex())))
                : code.equals("UNAVAILABLE") && fault.affectsRole(NodeRole.METADATA);
    }

    /** Such a load can conflict with the one that the cluster has resumed. */
    private boolean repeatsInterruptedLoad(Event event) {
        return event.getOperation() == Request.Operation.LOAD
                && record.listEvents(Request.Operation.LOAD).stream()
                        .anyMatch(load ->
                                load.request().generation() == event.request().generation()
                                        && load.endMicros() <= event.startMicros()
                                        && !load.reply().errorCode().equals("CONFLICT"));
    }

    private boolean namesDroppedRelease(Event event) {
        return Set.of("NOT_FOUND", "INVALID_QUERY").contains(event.reply().errorCode())
                && drops.stream()
                        .anyMatch(drop ->
                                drop.request().generation() == event.request().generation()
                                        && drop.startMicros() <= event.endMicros());
    }
}
