package org.skyshard.planner;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableKind;

/** DuckDB holding an unpartitioned copy of a release, set up to follow the documented semantics. */
final class ReferenceDatabase implements AutoCloseable {
    private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");

    ReferenceDatabase(InMemoryRelease release) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    SET threads = 1;
                    SET integer_division = true;
                    SET ieee_floating_point_ops = false;
                    CREATE SCHEMA TAP_UPLOAD;
                    CREATE MACRO distance(ra1, dec1, ra2, dec2) AS CASE WHEN ra1 + dec1 + ra2 + dec2 IS NOT NULL THEN
                        degrees(2 * asin(sqrt(least(1, pow(sin(radians(dec2 - dec1) / 2), 2)
                        + cos(radians(dec1)) * cos(radians(dec2)) * pow(sin(radians(ra2 - ra1) / 2), 2))))) END;
                    """);
            for (TableKind kind : TableKind.values()) {
                for (InMemoryRelease.Table table : release.getTables(kind)) {
                    statement.execute(table.schema().columns().stream()
                            .map(column -> column.name() + " "
                                    + (column.type() == DataType.REAL ? DataType.DOUBLE : column.type()))
                            .collect(Collectors.joining(
                                    ", ", "CREATE TABLE " + table.schema().name() + " (", ")")));
                    insertRows(table);
                }
            }
        }
    }

    List<List<Object>> execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet results = statement.executeQuery(sql)) {
            List<List<Object>> rows = new ArrayList<>();
            while (results.next()) {
                rows.add(new ArrayList<>());
                for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
                    rows.getLast().add(results.getObject(column));
                }
            }
            return rows;
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private void insertRows(InMemoryRelease.Table table) throws SQLException {
        String row = "(?" + ", ?".repeat(table.schema().columns().size() - 1) + ")";
        String rows = String.join(", ", Collections.nCopies(table.rows().size(), row));
        try (PreparedStatement insert =
                connection.prepareStatement("INSERT INTO " + table.schema().name() + " VALUES " + rows)) {
            int parameter = 1;
            for (List<Object> values : table.rows()) {
                for (Object value : values) {
                    insert.setObject(
                            parameter++, value instanceof Float real ? Double.valueOf(real.doubleValue()) : value);
                }
            }
            insert.execute();
        }
    }
}
