package org.skyshard.testing.fault;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.skyshard.common.ErrorCode;

/** Promise 3: every acknowledged job stays known, reaches one final phase, and keeps its result. */
final class JobChecker {
    private JobChecker() {}

    static List<Violation> findViolations(RunRecord record) {
        Map<String, List<Event>> eventsByJob = record.events().stream()
                .sorted(Comparator.comparingLong(Event::endMicros))
                .collect(Collectors.groupingBy(event -> event.request().jobId()));
        List<Violation> violations = new ArrayList<>();
        for (Event submission : record.listEvents(Request.Operation.SUBMIT)) {
            if (!submission.reply().hasError()) {
                String jobId = submission.reply().jobId();
                List<Event> events = eventsByJob.getOrDefault(jobId, List.of());
                checkPhases(events, violations);
                checkAbort(events, violations);
                checkAudit(
                        jobId,
                        events.stream()
                                .filter(event ->
                                        event.startMicros() >= record.summary().auditStartMicros())
                                .toList(),
                        violations);
            }
        }
        return violations;
    }

    private static void checkPhases(List<Event> events, List<Violation> violations) {
        boolean abortSent = events.stream().anyMatch(event -> event.getOperation() == Request.Operation.ABORT);
        Event firstFinal = null;
        for (Event event : events) {
            Reply reply = event.reply();
            if (reply.phase().isEmpty()) {
                if (reply.errorCode().equals(ErrorCode.NOT_FOUND.name())) {
                    violations.add(new Violation(Violation.Rule.LOST_JOB, event.toString()));
                }
            } else if (firstFinal != null) {
                if (!firstFinal.reply().phase().equals(reply.phase())
                        && (reply.hasFinalPhase() || event.startMicros() > firstFinal.endMicros())) {
                    violations.add(new Violation(Violation.Rule.INVALID_PHASE, event + " after " + firstFinal));
                }
            } else if (reply.hasFinalPhase()) {
                firstFinal = event;
                if (reply.phase().equals("ABORTED") && !abortSent) {
                    violations.add(new Violation(Violation.Rule.INVALID_PHASE, "no abort was sent: " + event));
                }
            }
        }
    }

    /** After an acknowledged abort the phase is ABORTED, and no other final phase is seen at any time. */
    private static void checkAbort(List<Event> events, List<Violation> violations) {
        events.stream()
                .filter(event -> event.getOperation() == Request.Operation.ABORT
                        && !event.reply().hasError())
                .forEach(abort -> events.stream()
                        .filter(event ->
                                !Set.of("", "ABORTED").contains(event.reply().phase())
                                        && (event.reply().hasFinalPhase() || event.startMicros() > abort.endMicros()))
                        .findFirst()
                        .ifPresent(event -> violations.add(
                                new Violation(Violation.Rule.INVALID_PHASE, event + " despite " + abort))));
    }

    private static void checkAudit(String jobId, List<Event> events, List<Violation> violations) {
        if (events.stream().noneMatch(event -> event.reply().hasFinalPhase())) {
            violations.add(new Violation(Violation.Rule.LOST_JOB, "job " + jobId + " has no final phase in the audit"));
        } else if (events.stream().anyMatch(event -> event.reply().phase().equals("COMPLETED"))
                && events.stream().allMatch(event -> event.reply().answer() == null)) {
            violations.add(new Violation(
                    Violation.Rule.UNREADABLE_RESULT, events.getLast().toString()));
        }
    }
}
