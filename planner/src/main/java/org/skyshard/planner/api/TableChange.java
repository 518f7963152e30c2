package org.skyshard.planner.api;

/**
 * The effect of CREATE or DROP on a personal table, function or model. Each of them is stored as a table, under one set of names.
 *
 * @param tableName without the schema name
 */
public record TableChange(Kind kind, ObjectType objectType, String tableName) {
    public enum Kind {
        CREATE,
        CREATE_OR_REPLACE,
        DROP,
        DROP_IF_EXISTS
    }

    public TableChange(Kind kind, String tableName) {
        this(kind, ObjectType.TABLE, tableName);
    }

    public boolean isCreation() {
        return kind == Kind.CREATE || kind == Kind.CREATE_OR_REPLACE;
    }
}
