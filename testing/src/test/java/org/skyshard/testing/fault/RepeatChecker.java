package org.skyshard.testing.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A repeated request has one effect: all successful replies for one idempotency key are equal, and no repeat fails because the table
 * was already created or dropped.
 */
final class RepeatChecker {
    private RepeatChecker() {}

    static List<Violation> findViolations(RunRecord record) {
        List<Violation> violations = new ArrayList<>();
        Map<String, Event> successesByKey = new HashMap<>();
        for (Event event : record.events()) {
            String key = event.request().idempotencyKey();
            if (key.isEmpty()) {
                continue;
            }
            if (event.reply().errorCode().equals("INVALID_QUERY")) {
                violations.add(new Violation(Violation.Rule.REPEATED_EFFECT, event.toString()));
            } else if (!event.reply().hasError()) {
                Event first = successesByKey.computeIfAbsent(key, _ -> event);
                if (!first.reply().equals(event.reply())) {
                    violations.add(new Violation(Violation.Rule.REPEATED_EFFECT, event + " after " + first));
                }
            }
        }
        return violations;
    }
}
