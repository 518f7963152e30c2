package org.skyshard.testing.fault;

import java.util.List;

/**
 * A query of the workload.
 *
 * @param sql has {@code @} before each table name
 * @param answers the reference answer for each data variant or, on appended tables, for each generation of the run
 */
record Query(Query.Kind kind, String sql, List<Answer> answers) {
    /** The table that a query uploads if its SQL names {@code TAP_UPLOAD}. */
    static final String UPLOAD_TABLE = "targets";

    enum Kind {
        SCAN,
        ID_LOOKUP,
        CONE
    }

    /** An empty {@code release} selects the current release. */
    String formatSql(String release) {
        return sql.replace("@", release.isEmpty() ? "" : release + ".");
    }

    Answer getAnswer(int generation) {
        return answers.get(generation % answers.size());
    }

    boolean hasUpload() {
        return sql.contains("TAP_UPLOAD.");
    }

    boolean hasObjectIdColumn() {
        return sql.matches("SELECT (\\* FROM|(detection_id, )?object_id,) .*");
    }

    /** Whether the SQL fixes the row order: every final ORDER BY of the workload is a total order. */
    static boolean hasRowOrder(String sql) {
        return sql.lastIndexOf("ORDER BY") > sql.lastIndexOf(')');
    }
}
