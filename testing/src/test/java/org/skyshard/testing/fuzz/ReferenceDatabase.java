package org.skyshard.testing.fuzz;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;

/** One database that holds a whole catalog, set up with Skyshard's SQL semantics. Thread-safe. */
public final class ReferenceDatabase implements AutoCloseable {
    /** Signature, result type and body. Parameters are doubles unless they are named m or n. */
    private static final List<List<String>> FUNCTIONS = List.of(
            List.of("number(x)", "FLOAT8", "NULLIF(x, 'NaN'::FLOAT8)"),
            List.of("sqrt(x)", "FLOAT8", "sqrt(CASE WHEN x >= 0 THEN x END)"),
            List.of("ln(x)", "FLOAT8", "ln(CASE WHEN x > 0 THEN x END)"),
            List.of("log10(x)", "FLOAT8", "log10(CASE WHEN x > 0 THEN x END)"),
            List.of("log2(x)", "FLOAT8", "ln(CASE WHEN x > 0 THEN x END) / ln(2::FLOAT8)"),
            List.of("asin(x)", "FLOAT8", "asin(CASE WHEN abs(x) <= 1 THEN x END)"),
            List.of("acos(x)", "FLOAT8", "acos(CASE WHEN abs(x) <= 1 THEN x END)"),
            List.of("power(x, y)", "FLOAT8", "power(CASE WHEN x >= 0 OR y = floor(y) THEN x END, y)"),
            List.of(
                    "round(x)",
                    "FLOAT8",
                    "CASE WHEN abs(x - trunc(x)) = 0.5 THEN trunc(x) + sign(x) ELSE round(x) END"),
            List.of("round_digits(x, y)", "FLOAT8", "round(x * power(10, y)) / power(10, y)"),
            List.of("sign(n)", "BIGINT", "sign(n)::BIGINT"),
            List.of("bit_and(m, n)", "BIGINT", "m & n"),
            List.of("bit_or(m, n)", "BIGINT", "m | n"),
            List.of("bit_xor(m, n)", "BIGINT", "(m | n) - (m & n)"),
            // Vincenty's formula, which shares nothing with the engine's haversine.
            List.of("distance(a, b, c, d)", "FLOAT8", """
                    degrees(atan2(
                        sqrt(power(cos(radians(d)) * sin(radians(c - a)), 2) + power(cos(radians(b)) * sin(radians(d))
                            - sin(radians(b)) * cos(radians(d)) * cos(radians(c - a)), 2)),
                        sin(radians(b)) * sin(radians(d)) + cos(radians(b)) * cos(radians(d)) * cos(radians(c - a))))"""),
            List.of(
                    "within(a, b, c, d, r)",
                    "BOOLEAN",
                    "CASE WHEN abs(b - d) > r + 1e-6 AND a + c IS NOT NULL THEN FALSE ELSE ref_distance(a, b, c, d) <= r END"),
            // The longitude of a position at the distances a and b from the equator's points at 0 and 90 degrees.
            List.of("longitude(a, b)", "FLOAT8", "180 - degrees(atan2(cos(radians(b)), -cos(radians(a))))"),
            // A box of width x and height y around (c, d) is a rectangle in the gnomonic projection.
            List.of("in_box(a, b, c, d, x, y)", "BOOLEAN", """
                    greatest(abs(cos(radians(b)) * sin(radians(a - c))) / tan(radians(x / 2)),
                        abs(sin(radians(b)) * cos(radians(d)) - cos(radians(b)) * sin(radians(d)) * cos(radians(a - c)))
                            / tan(radians(y / 2)))
                    <= sin(radians(b)) * sin(radians(d)) + cos(radians(b)) * cos(radians(d)) * cos(radians(a - c))"""),
            // The triple product of three unit vectors.
            List.of("side(a, b, c, d, e, f)", "FLOAT8", """
                    sin(radians(b)) * cos(radians(d)) * cos(radians(f)) * sin(radians(e - c))
                    + cos(radians(b)) * sin(radians(d)) * cos(radians(f)) * sin(radians(a - e))
                    + cos(radians(b)) * cos(radians(d)) * sin(radians(f)) * sin(radians(c - a))"""));

    private static final int TIMEOUT_SECONDS = 5;

    private final ConnectionFactory connectionFactory;
    private final Connection owner;
    private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();

    private interface ConnectionFactory {
        Connection connect() throws SQLException;
    }

    private ReferenceDatabase(Connection owner, ConnectionFactory connectionFactory) {
        this.owner = owner;
        this.connectionFactory = connectionFactory;
    }

    /** Without its optimizer DuckDB is much slower, and a second opinion on its own rewrites. */
    public static ReferenceDatabase openDuckDb(FuzzCatalog catalog, boolean optimizing) throws SQLException {
        DuckDBConnection connection = DriverManager.getConnection("jdbc:duckdb:;disable_database_invalidation=true")
                .unwrap(DuckDBConnection.class);
        ReferenceDatabase database = new ReferenceDatabase(connection, () -> {
            Connection duplicate = connection.duplicate();
            executeStatement(duplicate, optimizing ? "PRAGMA enable_optimizer" : "PRAGMA disable_optimizer");
            return duplicate;
        });
        executeStatement(
                connection,
                "SET GLOBAL integer_division = true; SET threads = 1; SET memory_limit = '2GB'; SET temp_directory = ''");
        for (List<String> function : FUNCTIONS) {
            executeStatement(connection, "CREATE MACRO ref_" + function.get(0) + " AS " + function.get(2));
        }
        database.loadTables(catalog, "VARCHAR");
        return database;
    }

    /** Loads the catalog into a new schema of a PostgreSQL 18 database with UTF-8 encoding, and drops any of that name. */
    public static ReferenceDatabase openPostgres(FuzzCatalog catalog, String jdbcUrl, String schema)
            throws SQLException {
        ConnectionFactory factory = () -> {
            Connection connection = DriverManager.getConnection(jdbcUrl);
            executeStatement(connection, "SET search_path = " + schema + "; SET jit = off");
            return connection;
        };
        ReferenceDatabase database = new ReferenceDatabase(factory.connect(), factory);
        executeStatement(database.owner, "DROP SCHEMA IF EXISTS " + schema + " CASCADE; CREATE SCHEMA " + schema);
        for (List<String> function : FUNCTIONS) {
            String signature =
                    function.get(0).replaceAll("\\b([mn])\\b", "$1 BIGINT").replaceAll("\\b([a-frxy])\\b", "$1 FLOAT8");
            executeStatement(
                    database.owner,
                    "CREATE FUNCTION ref_" + signature + " RETURNS " + function.get(1) + " IMMUTABLE RETURN "
                            + function.get(2));
        }
        database.loadTables(catalog, "VARCHAR COLLATE pg_c_utf8");
        return database;
    }

    public List<List<Object>> executeQuery(String sql) throws SQLException {
        Connection idle = idleConnections.poll();
        Connection connection = idle == null ? connectionFactory.connect() : idle;
        try (Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(TIMEOUT_SECONDS);
            ResultSet result = statement.executeQuery(sql);
            int columnCount = result.getMetaData().getColumnCount();
            List<List<Object>> rows = new ArrayList<>();
            while (result.next()) {
                List<Object> row = new ArrayList<>(columnCount);
                for (int column = 1; column <= columnCount; column++) {
                    Object value = result.getObject(column);
                    row.add(value instanceof Timestamp ? result.getObject(column, LocalDateTime.class) : value);
                }
                rows.add(row);
            }
            return rows;
        } finally {
            idleConnections.add(connection);
        }
    }

    /** Writes a table of a DuckDB reference as Parquet, with the catalog's own types. */
    public void exportTable(FuzzCatalog.Table table, Path file) throws SQLException {
        exportRows(table, "TRUE", file);
    }

    /** {@code condition} may use {@code rowid}, the index of a row in the catalog's table. */
    void exportRows(FuzzCatalog.Table table, String condition, Path file) throws SQLException {
        String columns = table.columns().stream()
                .map(column -> column.name() + "::" + column.type() + " AS " + column.name())
                .collect(Collectors.joining(", "));
        executeStatement(
                owner,
                "COPY (SELECT " + columns + " FROM " + table.name() + " WHERE " + condition + ") TO "
                        + DualSql.createLiteral(file.toString()) + " (FORMAT parquet)");
    }

    @Override
    public void close() throws SQLException {
        for (Connection connection : idleConnections) {
            connection.close();
        }
        owner.close();
    }

    private void loadTables(FuzzCatalog catalog, String stringType) throws SQLException {
        for (FuzzCatalog.Table table : catalog.getTables()) {
            String columns = table.columns().stream()
                    .map(column -> column.name() + " "
                            + switch (column.type()) {
                                case REAL, DOUBLE -> "FLOAT8";
                                case VARCHAR -> stringType;
                                default -> column.type().toString();
                            })
                    .collect(Collectors.joining(", "));
            String rows = table.rows().stream()
                    .map(row -> row.stream()
                            .map(ReferenceDatabase::formatValue)
                            .collect(Collectors.joining(", ", "(", ")")))
                    .collect(Collectors.joining(", "));
            executeStatement(
                    owner,
                    "CREATE TABLE " + table.name() + " (" + columns + "); INSERT INTO " + table.name() + " VALUES "
                            + rows + "; ANALYZE " + table.name());
        }
    }

    private static String formatValue(Object value) {
        return switch (value) {
            case null -> "NULL";
            case Float number -> formatValue(number.doubleValue());
            case LocalDateTime time -> DualSql.createLiteral(time);
            default -> DualSql.createLiteral(value.toString());
        };
    }

    private static void executeStatement(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
