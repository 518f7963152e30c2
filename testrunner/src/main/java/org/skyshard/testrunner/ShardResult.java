package org.skyshard.testrunner;

import java.util.List;

/** {@code failures} has one line for each failed test, or for a JVM that ended without a report. */
record ShardResult(Shard shard, long seconds, int passedCount, int skippedCount, List<String> failures) {}
