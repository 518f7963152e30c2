package org.skyshard.coordinator.api;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.skyshard.common.schema.AttachedTable;

/**
 * A query to run.
 *
 * @param user the authenticated user, or the name that stands for anonymous users
 * @param groups the groups of {@code user}
 * @param rowLimit the greatest number of rows to return (MAXREC)
 * @param uploads tables named {@code TAP_UPLOAD.name}
 * @param defaultRelease the release of unqualified table names; empty for the current one
 * @param cost accumulates the cost of each execution on this coordinator as it ends
 * @param idempotencyKey that of a CREATE TABLE or DROP TABLE, or empty
 */
public record QueryRequest(
        String user,
        UserRole role,
        Set<String> groups,
        String sql,
        OptionalLong rowLimit,
        List<AttachedTable> uploads,
        String defaultRelease,
        RetryBudget retries,
        AtomicReference<QueryCost> cost,
        QueryTrace trace,
        String idempotencyKey) {
    public QueryRequest(
            String user, String sql, OptionalLong rowLimit, List<AttachedTable> uploads, String defaultRelease) {
        this(user, UserRole.USER, Set.of(), sql, rowLimit, uploads, defaultRelease);
    }

    public QueryRequest(
            String user,
            UserRole role,
            Set<String> groups,
            String sql,
            OptionalLong rowLimit,
            List<AttachedTable> uploads,
            String defaultRelease) {
        this(
                user,
                role,
                groups,
                sql,
                rowLimit,
                uploads,
                defaultRelease,
                new RetryBudget(),
                new AtomicReference<>(QueryCost.ZERO),
                new QueryTrace(),
                "");
    }

    public QueryRequest withIdempotencyKey(String key) {
        return new QueryRequest(user, role, groups, sql, rowLimit, uploads, defaultRelease, retries, cost, trace, key);
    }
}
