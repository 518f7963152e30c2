package org.skyshard.testing.fuzz;

import java.util.List;

/**
 * A query and what a right answer to it is.
 *
 * @param referenceSql the same query without LIMIT and OFFSET, with the sort keys as additional last columns
 * @param sortKeys empty if any order is right
 * @param limit {@link Long#MAX_VALUE} if there is none
 */
record GeneratedQuery(
        String sql, String referenceSql, List<Term> outputs, List<Term> sortKeys, long offset, long limit) {
    GeneratedQuery withSql(String newSql) {
        return new GeneratedQuery(newSql, referenceSql, outputs, sortKeys, offset, limit);
    }
}
