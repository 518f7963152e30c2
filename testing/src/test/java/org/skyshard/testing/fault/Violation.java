package org.skyshard.testing.fault;

/** A breach of a promise; docs/fault-testing.md defines the rules. */
record Violation(Violation.Rule rule, String description) {
    enum Rule {
        WRONG_ANSWER,
        PARTIAL_ANSWER,
        WRONG_RELEASE,
        STALE_RELEASE,
        LOST_JOB,
        INVALID_PHASE,
        UNREADABLE_RESULT,
        LOST_TABLE,
        STALE_TABLE,
        REPEATED_EFFECT,
        FORBIDDEN_ERROR,
        STALLED_RELEASE,
        NO_RECOVERY,
        SLOW_LOOKUPS,
        NO_EVIDENCE
    }
}
