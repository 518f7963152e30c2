package org.skyshard.testing.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a record against every promise. It uses neither the cluster nor the engine's code. */
final class Checker {
    private static final int MAXIMUM_PRINTED_VIOLATIONS = 8;

    private Checker() {}

    static List<Violation> findViolations(RunRecord record, boolean checksLatency) {
        List<Violation> violations = new ArrayList<>(AnswerChecker.findViolations(record));
        violations.addAll(JobChecker.findViolations(record));
        violations.addAll(TableChecker.findViolations(record));
        violations.addAll(RepeatChecker.findViolations(record));
        violations.addAll(ErrorChecker.findViolations(record));
        record.faults().stream()
                .filter(fault -> !fault.problem().isEmpty())
                .forEach(fault -> violations.add(new Violation(Violation.Rule.NO_RECOVERY, fault.toString())));
        for (Request.Operation operation : List.of(Request.Operation.QUERY, Request.Operation.RESULT)) {
            if (record.listEvents(operation).stream()
                    .allMatch(event -> event.reply().hasError())) {
                violations.add(new Violation(Violation.Rule.NO_EVIDENCE, "no " + operation + " succeeded"));
            }
        }
        LookupLatency latency = LookupLatency.measureLatency(record, _ -> true);
        if (checksLatency && latency.worstWindowP99Seconds() > LookupLatency.LIMIT_SECONDS) {
            violations.add(new Violation(Violation.Rule.SLOW_LOOKUPS, latency.toString()));
        }
        return violations;
    }

    static String formatReport(RunRecord record, List<Violation> violations) {
        List<String> lines = new ArrayList<>(List.of(
                "start: " + record.summary().startTime(),
                "faults: " + record.faults().size() + " "
                        + countValues(record.faults().stream()
                                .map(fault -> fault.kind().name()))));
        for (Request.Operation operation : Request.Operation.values()) {
            lines.add(operation + ": "
                    + countValues(record.listEvents(operation).stream().map(event -> describeOutcome(record, event))));
        }
        lines.add("all coordinators: " + LookupLatency.measureLatency(record, _ -> true));
        record.events().stream()
                .mapToInt(event -> event.request().coordinatorIndex())
                .distinct()
                .sorted()
                .forEach(index -> lines.add("coordinator-" + index + ": "
                        + LookupLatency.measureLatency(
                                record, event -> event.request().coordinatorIndex() == index)));
        for (Violation.Rule rule : Violation.Rule.values()) {
            violations.stream()
                    .filter(violation -> violation.rule() == rule)
                    .limit(MAXIMUM_PRINTED_VIOLATIONS)
                    .forEach(violation -> lines.add(rule + " " + violation.description()));
        }
        lines.add("violations: " + violations.size() + " "
                + countValues(
                        violations.stream().map(violation -> violation.rule().name())));
        return String.join("\n", lines);
    }

    private static String describeOutcome(RunRecord record, Event event) {
        String outcome = (event.reply().phase() + " " + event.reply().errorCode()).strip();
        if (!outcome.isEmpty()) {
            return outcome;
        }
        return event.getOperation() == Request.Operation.QUERY
                ? record.queries().get(event.request().queryIndex()).kind().name()
                : "OK";
    }

    private static Map<String, Long> countValues(Stream<String> values) {
        return values.collect(Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting()));
    }
}
