package org.skyshard.planner.api;

/**
 * The effect of CREATE TABLE or DROP TABLE on a personal table.
 *
 * @param tableName without the schema name
 */
public record TableChange(Kind kind, String tableName) {
    public enum Kind {
        CREATE,
        DROP,
        DROP_IF_EXISTS
    }
}
