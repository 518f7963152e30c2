package org.skyshard.planner.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of a statement on a personal table, function or model. Each of them is stored as a table, under one set of names.
 *
 * @param objectType TABLE for GRANT and REVOKE, which apply to any type
 * @param tableName without the schema name
 * @param layout null unless the statement is CREATE TABLE with {@code WITH}
 * @param grantees see {@link Grantees}
 */
public record TableChange(
        Kind kind,
        ObjectType objectType,
        String tableName,
        @Nullable TableLayout layout,
        List<String> grantees) {
    public enum Kind {
        CREATE,
        CREATE_OR_REPLACE,
        INSERT,
        DROP,
        DROP_IF_EXISTS,
        GRANT,
        REVOKE
    }

    public TableChange(Kind kind, ObjectType objectType, String tableName) {
        this(kind, objectType, tableName, null, List.of());
    }

    public TableChange(Kind kind, String tableName) {
        this(kind, ObjectType.TABLE, tableName);
    }

    public TableChange withLayout(TableLayout newLayout) {
        return new TableChange(kind, objectType, tableName, newLayout, grantees);
    }

    public boolean isCreation() {
        return kind == Kind.CREATE || kind == Kind.CREATE_OR_REPLACE;
    }

    public boolean isDrop() {
        return kind == Kind.DROP || kind == Kind.DROP_IF_EXISTS;
    }

    public boolean storesRows() {
        return isCreation() || kind == Kind.INSERT;
    }

    /** Returns the name of the column in which the statement returns the qualified name. */
    public String getNameColumn() {
        return (grantees.isEmpty() ? objectType.getNoun() : "object") + "_name";
    }

    /** Returns whether a node of version 0.5.0 cannot run the statement, or would misread its effect. */
    public boolean needsUpgradedNodes() {
        return objectType != ObjectType.TABLE || layout != null || !(kind == Kind.CREATE || isDrop());
    }
}
