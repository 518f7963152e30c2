package org.skyshard.testing.fault;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Promises 1 and 4: each answer is the reference answer of one release, and that release was valid at the time. */
final class AnswerChecker {
    private final RunRecord record;
    private final List<Violation> violations = new ArrayList<>();
    /** By generation, when its first publish command was sent. */
    private final Map<Integer, Long> publishStartMicros = new TreeMap<>();
    /** By generation, when publish returned or a client saw it, whichever was first. */
    private final Map<Integer, Long> visibleMicros = new HashMap<>();

    private final Map<Integer, Long> dropEndMicros = new HashMap<>();
    private final Map<String, Long> submitStartMicros = new HashMap<>();
    private final Map<String, Reply> firstResults = new HashMap<>();

    private AnswerChecker(RunRecord record) {
        this.record = record;
    }

    static List<Violation> findViolations(RunRecord record) {
        AnswerChecker checker = new AnswerChecker(record);
        record.events().forEach(checker::indexEvent);
        Stream.concat(
                        record.events().stream()
                                .filter(event -> event.reply().answer() != null
                                        && !event.getOperation().usesTable()),
                        TableChecker.convertCreationsToQueries(record))
                .sorted(Comparator.comparingLong(Event::endMicros))
                .forEach(checker::checkAnswer);
        return checker.violations;
    }

    private void indexEvent(Event event) {
        int generation = event.request().generation();
        boolean succeeded = event.reply().equals(Reply.SUCCESS);
        if (event.getOperation() == Request.Operation.PUBLISH) {
            publishStartMicros.merge(generation, event.startMicros(), Math::min);
            if (succeeded) {
                visibleMicros.merge(generation, event.endMicros(), Math::min);
            }
        } else if (event.getOperation() == Request.Operation.DROP && succeeded) {
            dropEndMicros.merge(generation, event.endMicros(), Math::min);
        } else if (event.getOperation() == Request.Operation.SUBMIT) {
            submitStartMicros.put(event.reply().jobId(), event.startMicros());
        }
    }

    private void checkAnswer(Event event) {
        Request request = event.request();
        Reply reply = event.reply();
        boolean isJob = event.getOperation() == Request.Operation.RESULT;
        Reply firstResult = isJob ? firstResults.putIfAbsent(request.jobId(), reply) : null;
        if (firstResult != null) {
            if (!firstResult.equals(reply)) {
                addViolation(Violation.Rule.WRONG_ANSWER, event, "an earlier download was " + firstResult);
            }
            return;
        }
        Query query = record.queries().get(request.queryIndex());
        List<Answer> references = query.answers();
        if (!references.contains(reply.answer())) {
            addViolation(Violation.Rule.WRONG_ANSWER, event, "expected one of " + references);
            return;
        }
        List<Integer> candidates = publishStartMicros.keySet().stream()
                .filter(generation -> publishStartMicros.get(generation) <= event.endMicros()
                        && record.summary().generations().getName(generation).equals(reply.release())
                        && query.getAnswer(generation).equals(reply.answer())
                        && (request.generation() < 0
                                || (generation >= request.generation()
                                        && (generation - request.generation()) % 2 == 0)))
                .toList();
        if (candidates.isEmpty()) {
            addViolation(Violation.Rule.WRONG_RELEASE, event, "no published release has this name and this answer");
            return;
        }
        long startMicros = isJob ? submitStartMicros.get(request.jobId()) : event.startMicros();
        int minimumGeneration = visibleMicros.keySet().stream()
                .filter(generation -> request.generation() < 0 && visibleMicros.get(generation) < startMicros)
                .max(Comparator.naturalOrder())
                .orElse(0);
        candidates.stream()
                .filter(generation -> generation >= minimumGeneration
                        && dropEndMicros.getOrDefault(generation, Long.MAX_VALUE) >= startMicros)
                .findFirst()
                .ifPresentOrElse(
                        generation -> visibleMicros.merge(generation, event.endMicros(), Math::min),
                        () -> addViolation(
                                Violation.Rule.STALE_RELEASE,
                                event,
                                "generations " + candidates + " were dropped or older than " + minimumGeneration));
    }

    private void addViolation(Violation.Rule rule, Event event, String description) {
        violations.add(new Violation(
                rule,
                description + ": "
                        + record.queries().get(event.request().queryIndex()).sql() + ": " + event));
    }
}
