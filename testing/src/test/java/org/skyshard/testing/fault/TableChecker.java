package org.skyshard.testing.fault;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A personal table appears whole or not at all, never changes, and exists from its CREATE until its DROP. */
final class TableChecker {
    private TableChecker() {}

    static List<Violation> findViolations(RunRecord record) {
        List<Violation> violations = new ArrayList<>();
        for (List<Event> history : listHistories(record)) {
            checkRows(record, history, violations);
            checkExistence(record, history, violations);
        }
        return violations;
    }

    /** Converts each acknowledged CREATE to a query whose answer is the table's rows, for {@link AnswerChecker}. */
    static Stream<Event> convertCreationsToQueries(RunRecord record) {
        return listHistories(record).stream()
                .filter(history -> !history.getFirst().reply().hasError())
                .flatMap(history -> {
                    Event creation = history.getFirst();
                    return listSuccessfulReads(history).stream()
                            .limit(1)
                            .map(read -> new Event(
                                    creation.startMicros(),
                                    creation.endMicros(),
                                    creation.request(),
                                    Reply.createAnswer(
                                            creation.reply().release(),
                                            read.reply().answer())));
                });
    }

    /** A history is a CREATE and the later events of its name, until that name's next CREATE. */
    private static List<List<Event>> listHistories(RunRecord record) {
        List<List<Event>> histories = new ArrayList<>();
        Map<String, List<Event>> historiesByName = new HashMap<>();
        record.events().stream()
                .filter(event -> event.getOperation().usesTable())
                .sorted(Comparator.comparingLong(Event::startMicros))
                .forEach(event -> {
                    if (event.getOperation().createsTable()) {
                        histories.add(new ArrayList<>());
                        historiesByName.put(event.request().tableName(), histories.getLast());
                    }
                    historiesByName.get(event.request().tableName()).add(event);
                });
        return histories;
    }

    private static List<Event> listSuccessfulReads(List<Event> history) {
        return history.stream()
                .filter(event ->
                        event.getOperation().readsTable() && !event.reply().hasError())
                .toList();
    }

    private static void checkRows(RunRecord record, List<Event> history, List<Violation> violations) {
        Event creation = history.getFirst();
        List<Answer> references =
                record.queries().get(creation.request().queryIndex()).answers();
        List<Event> reads = listSuccessfulReads(history);
        for (Event read : reads) {
            Answer answer = read.reply().answer();
            boolean matchesCreation = creation.reply().hasError()
                    ? references.contains(answer)
                    : creation.reply().answer().rowCount() == answer.rowCount();
            if (!matchesCreation || !answer.equals(reads.getFirst().reply().answer())) {
                violations.add(new Violation(
                        Violation.Rule.WRONG_ANSWER, read + " after " + creation + " and " + reads.getFirst()));
            }
        }
    }

    private static void checkExistence(RunRecord record, List<Event> history, List<Violation> violations) {
        long presentMicros = findFirstEnd(history, event -> !event.reply().hasError());
        long dropStartMicros = history.stream()
                .filter(event -> event.getOperation() == Request.Operation.DROP_TABLE)
                .mapToLong(Event::startMicros)
                .min()
                .orElse(Long.MAX_VALUE);
        long droppedMicros = findFirstEnd(
                history,
                event -> event.reply().reportsUnknownTable()
                        ? event.startMicros() > presentMicros && event.endMicros() >= dropStartMicros
                        : event.getOperation() == Request.Operation.DROP_TABLE
                                && !event.reply().hasError());
        for (Event event : history) {
            boolean mustExist = event.startMicros() > presentMicros && event.endMicros() < dropStartMicros;
            boolean failsAudit = event.reply().hasError()
                    && event.startMicros() >= record.summary().auditStartMicros();
            if (mustExist && (event.reply().reportsUnknownTable() || failsAudit)) {
                violations.add(new Violation(Violation.Rule.LOST_TABLE, event + " after " + history.getFirst()));
            } else if (!event.reply().hasError() && event.startMicros() > droppedMicros) {
                violations.add(new Violation(Violation.Rule.STALE_TABLE, event + ", droppedMicros=" + droppedMicros));
            } else if (event.startMicros() == dropStartMicros
                    && event.getOperation() == Request.Operation.DROP_TABLE
                    && event.startMicros() > presentMicros
                    && event.reply().reportsUnknownTable()) {
                violations.add(new Violation(Violation.Rule.LOST_TABLE, "the first DROP found no table: " + event));
            }
        }
    }

    private static long findFirstEnd(List<Event> history, Predicate<Event> filter) {
        return history.stream().filter(filter).mapToLong(Event::endMicros).min().orElse(Long.MAX_VALUE);
    }
}
