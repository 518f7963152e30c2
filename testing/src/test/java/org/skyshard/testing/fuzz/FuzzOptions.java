package org.skyshard.testing.fuzz;

/**
 * The settings of a run. Round r has seed {@code firstSeed + r}, which determines its catalog and its queries.
 *
 * @param postgresUrl a JDBC URL that makes PostgreSQL the reference; empty for DuckDB
 */
record FuzzOptions(long firstSeed, int roundCount, int queriesPerRound, int threadCount, String postgresUrl) {
    /** Reads the system properties fuzz.seed, fuzz.rounds, fuzz.queries, fuzz.threads and fuzz.postgres. */
    static FuzzOptions readProperties(int defaultRoundCount, int defaultQueriesPerRound) {
        return readProperties(1, defaultRoundCount, defaultQueriesPerRound);
    }

    static FuzzOptions readProperties(long defaultSeed, int defaultRoundCount, int defaultQueriesPerRound) {
        return new FuzzOptions(
                Long.getLong("fuzz.seed", defaultSeed),
                Integer.getInteger("fuzz.rounds", defaultRoundCount),
                Integer.getInteger("fuzz.queries", defaultQueriesPerRound),
                Integer.getInteger("fuzz.threads", 4),
                System.getProperty("fuzz.postgres", ""));
    }

    /** Returns the options of the one round that has {@code seed}. */
    FuzzOptions selectRound(long seed) {
        return new FuzzOptions(seed, 1, queriesPerRound, threadCount, postgresUrl);
    }
}
