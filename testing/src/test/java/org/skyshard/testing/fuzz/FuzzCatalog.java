package org.skyshard.testing.fuzz;

import com.google.common.primitives.Ints;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;

/**
 * A small random release that is hard to shard: dense at the poles, at ra = 0 and on HEALPix cell edges, with empty sky,
 * NULLs, infinities, both zeros, orphans, detections far from their objects and IDs above 2^53. Columns of one name have
 * one type and one distribution in every table.
 */
public final class FuzzCatalog {
    public static final int HEALPIX_ORDER = 12;

    /** The name of the columns whose text is stored as a REGION. */
    static final String GEOMETRY_COLUMN = "outline";
    /** The domain of ranks and row numbers, which no table stores. */
    static final String RANK_DOMAIN = "rank";

    /** Values are Boolean, Integer, Long, Float, Double, String, LocalDateTime or List. The first column is unique. */
    public record Table(String name, TableKind kind, List<ColumnSchema> columns, List<List<Object>> rows) {
        public int findColumn(String columnName) {
            return columns.stream().map(ColumnSchema::name).toList().indexOf(columnName);
        }

        /** Returns the ID column of a partitioned table, or the parent ID column of a child of {@code object}. */
        public int getIdColumn() {
            return switch (kind) {
                case PARTITIONED -> 0;
                case CHILD -> findColumn("object_id");
                case REPLICATED, ATTACHED, RESULT -> TableSchema.NO_COLUMN;
            };
        }
    }

    private record ColumnDefinition(DataType type, int nullPercent, Supplier<Object> generator) {}

    private static final List<SkyPosition> CLUSTER_CENTERS = List.of(
            new SkyPosition(0, 90),
            new SkyPosition(0, -90),
            new SkyPosition(0, 0),
            new SkyPosition(45, 0),
            new SkyPosition(0, 41.810314895778596),
            new SkyPosition(90, -41.810314895778596),
            new SkyPosition(0, -70),
            new SkyPosition(180, 30),
            new SkyPosition(22.5, 19.47122063449069),
            new SkyPosition(266.4, -29));
    private static final List<String> NAME_PARTS = List.of(
            "NGC ", "ngc", "M", "é", "É", "_", "%", " ", "a,b", "o'k", "\"", "7", "星", "\uFF5A", "\uD83D\uDE00");

    private static final List<String> DETECTION_ORDERS = List.of(
            "mjd",
            "band mjd",
            "band mjd",
            "",
            "band mjd",
            "visit_id",
            "band",
            "band mjd",
            "detector band flux",
            "",
            "band mjd detection_id");
    private static final List<String> SPECTRUM_ORDERS = List.of("", "color ratio", "object_class visit_id");
    private static final Map<String, List<String>> KEYS_BY_TABLE = Map.of(
            "object", List.of("name", "tract detector", "healpix", "object_class flags"),
            "detection", List.of("detection_id", "visit_id detector", "band", "object_id visit_id", "healpix"),
            "visit", List.of("visit_id", "band", "band visit_id"),
            "source", List.of("object_id", "name", "band tract", "healpix"),
            "spectrum", List.of("spectrum_id", "visit_id", "object_class visit_id"),
            "target", List.of("object_id", "name", "tract name"));
    /** Ordinary values that the engine also uses internally for NULL, for an absent entry, or for a set of rows. */
    private static final List<Long> MARKERS = List.of(
            Long.MIN_VALUE,
            Long.MIN_VALUE + 1,
            Long.MAX_VALUE,
            (long) Integer.MIN_VALUE,
            (long) Integer.MAX_VALUE,
            -(1L << 24),
            -3L,
            -2L,
            -1L,
            0L,
            0x7FC00000L,
            0x7FF8000000000000L,
            0x5851F42D4C957F2DL);

    private static final int DEEP_VISIT_COUNT = 350;
    private static final long SENTINEL_ID = -99;

    private final long seed;
    private final Random random;
    private final double overlapArcsec;
    private final DataType objectIdType;
    private final Map<String, ColumnDefinition> definitions = new HashMap<>();
    private final List<Table> tables = new ArrayList<>();
    private final Map<String, List<Object>> valuesByColumn = new HashMap<>();
    private final List<SkyPosition> positions = new ArrayList<>();

    public FuzzCatalog(long seed, int objectCount) {
        this(seed, objectCount, 0);
    }

    /** With a positive {@code longestCurveRowCount}, the detections are long light curves from shared visits. */
    FuzzCatalog(long seed, int objectCount, int longestCurveRowCount) {
        this.seed = seed;
        random = new Random(new SplittableRandom(seed).nextLong());
        overlapArcsec = List.of(5.0, 60.0, 60.0, 600.0).get(random.nextInt(4));
        objectIdType = seed % 7 == 2 ? DataType.VARCHAR : seed % 7 == 5 ? DataType.INTEGER : DataType.BIGINT;
        defineColumns();
        valuesByColumn.put(RANK_DOMAIN, List.of(1, 2, 3));
        Table objects = addTable(
                "object",
                TableKind.PARTITIONED,
                "object_id ra dec healpix flux flux_err color ratio radius object_class name flags is_primary detector tract created",
                objectCount,
                _ -> createRow("object_id", convertObjectId(createId()), createPosition()));
        if (longestCurveRowCount == 0) {
            addDetections(objectCount * 3, _ -> createRelatedRow("detection_id", objects));
            addVisits(30);
        } else {
            addLightCurves(objects, longestCurveRowCount);
        }
        addTable(
                "source",
                TableKind.PARTITIONED,
                "source_id object_id ra dec healpix flux band tract name",
                objectCount / 2,
                _ -> createRelatedRow("source_id", objects));
        addTable(
                "spectrum",
                TableKind.CHILD,
                "spectrum_id object_id color ratio object_class visit_id",
                objectCount / 3,
                _ -> createRelatedRow("spectrum_id", objects));
        addTable("target", TableKind.REPLICATED, "target_id object_id ra dec radius name tract", 20, index -> {
            Map<String, Object> row = createRelatedRow("target_id", objects);
            row.put(index % 2 == 0 ? "ra" : "dec", index < 2 ? null : row.get(index % 2 == 0 ? "ra" : "dec"));
            return row;
        });
    }

    /** Adds the partitioned table {@code footprint} and the replicated {@code field}, whose rows have a circle, an array and {@link #MARKERS}. */
    void addFootprints() {
        define("footprint_id", DataType.BIGINT, 0, () -> null);
        define("extent", DataType.DOUBLE, 0, () -> null);
        define(GEOMETRY_COLUMN, DataType.VARCHAR, 0, () -> null);
        define(
                "colors",
                DataType.DOUBLE_ARRAY,
                10,
                () -> random.ints(random.nextInt(10) == 0 ? 60 : random.nextInt(4), -5, 5)
                        .mapToObj(value -> value == -5 ? null : (Double) (value / 4.0))
                        .toList());
        define("marker", DataType.BIGINT, 10, () -> MARKERS.get(random.nextInt(MARKERS.size())));
        define(
                "narrow_marker",
                DataType.INTEGER,
                10,
                () -> Ints.saturatedCast(MARKERS.get(random.nextInt(MARKERS.size()))));
        double maximumExponent = random.nextDouble(-2, 1.2);
        IntFunction<Map<String, Object>> createFootprint = _ -> {
            SkyPosition center = createPosition();
            Map<String, Object> row = createRow("footprint_id", createId(), center);
            if (random.nextInt(12) > 0) {
                double extent = Math.pow(10, random.nextDouble(-4, maximumExponent));
                row.put("extent", extent);
                row.put(GEOMETRY_COLUMN, "CIRCLE ICRS " + center.ra() + " " + center.dec() + " " + extent);
            }
            return row;
        };
        String columnNames = "footprint_id ra dec extent outline colors tract marker narrow_marker";
        addTable("footprint", TableKind.PARTITIONED, columnNames, 200, createFootprint);
        addTable("field", TableKind.REPLICATED, columnNames, 80, createFootprint);
    }

    public List<Table> getTables() {
        return tables;
    }

    Table getTable(String name) {
        return tables.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the column names of the table's {@code order_by}. */
    List<String> getOrderColumns(Table table) {
        List<String> orders = table.name().equals("detection") ? DETECTION_ORDERS : SPECTRUM_ORDERS;
        String order = orders.get(Math.floorMod(seed, orders.size()));
        return table.kind() != TableKind.CHILD || order.isEmpty() ? List.of() : List.of(order.split(" "));
    }

    /** Returns the column names of each key that the table has an index on in some rounds. */
    List<List<String>> listKeys(Table table) {
        return KEYS_BY_TABLE.getOrDefault(table.name(), List.of("marker", "narrow_marker")).stream()
                .map(key -> List.of(key.split(" ")))
                .toList();
    }

    /** Returns the table's {@code indexes}. */
    List<List<String>> listIndexes(Table table) {
        SplittableRandom draws = new SplittableRandom(31 * seed + table.name().hashCode());
        return listKeys(table).stream().filter(_ -> draws.nextInt(3) > 0).toList();
    }

    /** Returns true if the table's manifest names its position. One round in three omits that of a partitioned table. */
    boolean declaresPosition(Table table) {
        String omittedTable = seed % 6 == 3 ? "object" : seed % 6 == 4 ? "source" : "";
        return table.findColumn("ra") >= 0
                && table.kind() != TableKind.REPLICATED
                && !table.name().equals(omittedTable);
    }

    public double getOverlapArcsec() {
        return overlapArcsec;
    }

    /** Returns the finite values that are stored in the columns of this name. */
    List<Object> getValues(String columnName) {
        return valuesByColumn.get(columnName);
    }

    List<SkyPosition> getPositions() {
        return positions;
    }

    /** Rewrites a generated query to read the table {@code target} from an upload. */
    static String referToUploadedTargets(String sql) {
        return sql.replace(" target ", " TAP_UPLOAD.target ");
    }

    /** Returns the position at a distance and bearing from another. */
    static SkyPosition movePosition(SkyPosition start, double distance, double bearing) {
        double dec = Math.toRadians(start.dec());
        double north = Math.sin(Math.toRadians(distance)) * Math.cos(Math.toRadians(bearing));
        double east = Math.sin(Math.toRadians(distance)) * Math.sin(Math.toRadians(bearing));
        double radial = Math.cos(Math.toRadians(distance));
        double x = radial * Math.cos(dec) - north * Math.sin(dec);
        double z = radial * Math.sin(dec) + north * Math.cos(dec);
        return new SkyPosition(
                DegreeMath.normalizeLongitude(start.ra() + Math.toDegrees(Math.atan2(east, x))),
                Math.toDegrees(Math.atan2(z, Math.hypot(x, east))));
    }

    private void defineColumns() {
        for (String name : List.of("detection_id", "source_id", "spectrum_id", "target_id", "healpix")) {
            define(name, DataType.BIGINT, 0, () -> null);
        }
        define("object_id", objectIdType, 0, () -> null);
        define("ra", DataType.DOUBLE, 0, () -> null);
        define("dec", DataType.DOUBLE, 0, () -> null);
        define(
                "flux",
                DataType.REAL,
                8,
                () -> random.nextInt(20) == 0
                        ? 0f
                        : (float) (Math.pow(10, random.nextDouble(-1, 4)) * (random.nextInt(8) == 0 ? -1 : 1)));
        define("flux_err", DataType.REAL, 8, () -> random.nextInt(20) == 0 ? 0f : random.nextFloat(0.5f, 30));
        define("color", DataType.DOUBLE, 15, () -> random.nextInt(10) == 0 ? -0.0 : random.nextInt(-10, 11) / 4.0);
        define(
                "ratio",
                DataType.DOUBLE,
                10,
                () -> random.nextInt(10) == 0 ? random.nextGaussian() / 0.0 : random.nextInt(-40, 41) / 10.0);
        define(
                "radius",
                DataType.DOUBLE,
                10,
                () -> Math.pow(10, random.nextDouble(-5, 0)) * (random.nextInt(20) == 0 ? -1 : 1));
        define("mjd", DataType.DOUBLE, 0, () -> 60_800 + random.nextInt(400) * 9.125);
        define(
                "object_class",
                DataType.VARCHAR,
                6,
                () -> List.of("star", "star", "galaxy", "galaxy", "qso", "unknown")
                        .get(random.nextInt(6)));
        define("band", DataType.VARCHAR, 4, () -> String.valueOf("ugrizy".charAt(random.nextInt(6))));
        define(
                "name",
                DataType.VARCHAR,
                15,
                () -> random.ints(random.nextInt(1, 6), 0, NAME_PARTS.size())
                        .mapToObj(NAME_PARTS::get)
                        .collect(Collectors.joining()));
        define(
                "flags",
                DataType.INTEGER,
                0,
                () -> random.nextInt(3) > 0
                        ? 0
                        : random.nextInt(9) > 0 ? random.nextInt(64) : Integer.MAX_VALUE + random.nextInt(2));
        define("is_primary", DataType.BOOLEAN, 8, () -> random.nextInt(4) > 0);
        define(
                "detector",
                DataType.SMALLINT,
                5,
                () -> random.nextInt(30) == 0 ? (int) Short.MAX_VALUE : random.nextInt(-3, 12));
        define("tract", DataType.INTEGER, 8, () -> random.nextInt(60));
        define("visit_id", DataType.INTEGER, 4, () -> random.nextInt(3, 34));
        define(
                "created",
                DataType.TIMESTAMP,
                10,
                () -> LocalDateTime.of(1969, 12, 20, 0, 0)
                        .plusDays(random.nextInt(30) * 1000L)
                        .plusNanos(random.nextInt(3) * 1_234_567_000L));
    }

    private void define(String name, DataType type, int nullPercent, Supplier<Object> generator) {
        // One catalog in five has no NULL in a column, which changes its statistics and so the plans.
        definitions.put(name, new ColumnDefinition(type, random.nextInt(5) == 0 ? 0 : nullPercent, generator));
    }

    private void addDetections(int rowCount, IntFunction<Map<String, Object>> fixedValues) {
        addTable(
                "detection",
                TableKind.CHILD,
                "detection_id object_id ra dec healpix visit_id band mjd flux flux_err flags detector",
                rowCount,
                fixedValues);
    }

    private void addVisits(int rowCount) {
        addTable(
                "visit",
                TableKind.REPLICATED,
                "visit_id band mjd ra dec color is_primary created",
                rowCount,
                index -> createRow("visit_id", index, createPosition()));
    }

    /**
     * Adds visits in time order, and detections that copy their band and time. The first object's curve repeats visits.
     * An odd seed adds tied and NULL times, and detections that disagree with their visit.
     */
    private void addLightCurves(Table objects, int longestCurveRowCount) {
        boolean isIrregular = seed % 2 != 0;
        double[] time = {60_800};
        define(
                "mjd",
                DataType.DOUBLE,
                isIrregular ? 3 : 0,
                () -> time[0] += random.nextInt(isIrregular ? 0 : 1, 4) * 4.5625);
        addVisits(DEEP_VISIT_COUNT);
        define("mjd", DataType.DOUBLE, 0, () -> 60_800 + random.nextInt(400) * 9.125);
        List<List<Object>> visits = tables.getLast().rows();
        List<Map<String, Object>> rows = new ArrayList<>();
        for (int index = 0; index < objects.rows().size(); index++) {
            List<Object> parent = objects.rows().get(index);
            Object parentId = index == 1 ? null : index == 2 ? convertObjectId((1L << 53) - 1) : parent.getFirst();
            int percent = index < 3 ? 100 : List.of(0, 1, 10, 60, 90, 100).get(random.nextInt(6));
            int epochCount = index == 0 ? longestCurveRowCount : DEEP_VISIT_COUNT * (index % 16 == 3 ? 4 : 1);
            for (int epoch = 0; epoch < epochCount; epoch++) {
                if (random.nextInt(100) >= percent) {
                    continue;
                }
                Map<String, Object> row = createRow("detection_id", createId(), createNearbyPosition(parent));
                row.put("object_id", parentId);
                if (!isIrregular || random.nextInt(200) > 0) {
                    List<Object> visit = visits.get(epoch * DEEP_VISIT_COUNT / epochCount);
                    row.put("visit_id", visit.get(0));
                    row.put("band", visit.get(1));
                    row.put("mjd", visit.get(2));
                }
                rows.add(row);
            }
        }
        define("visit_id", DataType.INTEGER, 20, () -> DEEP_VISIT_COUNT + random.nextInt(-10, 10));
        addDetections(rows.size(), rows::get);
        Collections.swap(tables, 1, 2);
    }

    private Table addTable(
            String name,
            TableKind kind,
            String columnNames,
            int rowCount,
            IntFunction<Map<String, Object>> fixedValues) {
        List<ColumnSchema> columns = Arrays.stream(columnNames.split(" "))
                .map(column -> new ColumnSchema(column, definitions.get(column).type()))
                .toList();
        List<List<Object>> rows = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            Map<String, Object> fixed = fixedValues.apply(index);
            rows.add(columns.stream()
                    .map(column -> createValue(column.name(), fixed))
                    .toList());
        }
        tables.add(new Table(name, kind, columns, rows));
        return tables.getLast();
    }

    private Object createValue(String column, Map<String, Object> fixed) {
        ColumnDefinition definition = definitions.get(column);
        Object value = fixed.containsKey(column)
                ? fixed.get(column)
                : random.nextInt(100) < definition.nullPercent()
                        ? null
                        : definition.generator().get();
        if (value != null && !(value instanceof Double number && number.isInfinite())) {
            valuesByColumn.computeIfAbsent(column, _ -> new ArrayList<>()).add(value);
        }
        return value;
    }

    private Map<String, Object> createRow(String idColumn, Object id, SkyPosition position) {
        positions.add(position);
        return new HashMap<>(Map.of(
                idColumn,
                id,
                "ra",
                position.ra(),
                "dec",
                position.dec(),
                "healpix",
                Healpix.getIndex(HEALPIX_ORDER, position.ra(), position.dec())));
    }

    /** Returns a row near an object, chosen with a heavy tail, and with that object's ID, an unknown ID, NULL or, in half of the rounds, a sentinel. */
    private Map<String, Object> createRelatedRow(String idColumn, Table objects) {
        List<Object> parent = objects.rows().get((int) (objects.rows().size() * Math.pow(random.nextDouble(), 3)));
        SkyPosition position = createNearbyPosition(parent);
        Map<String, Object> row = createRow(idColumn, createId(), position);
        row.put(
                "object_id",
                switch (random.nextInt(25)) {
                    case 0 -> null;
                    case 1 -> convertObjectId((1L << 53) - 1 - random.nextInt(12));
                    case 2, 3, 4, 5 -> seed % 4 >= 2 ? convertObjectId(SENTINEL_ID) : parent.getFirst();
                    default -> parent.getFirst();
                });
        return row;
    }

    private SkyPosition createNearbyPosition(List<Object> parent) {
        double distance =
                Math.pow(10, random.nextInt(30) == 0 ? random.nextDouble(-2, 1.5) : random.nextDouble(-7, -3));
        return movePosition(
                new SkyPosition((double) parent.get(1), (double) parent.get(2)), distance, random.nextDouble(360));
    }

    /** Returns the frequent and an infrequent unknown parent ID, if the round has the former. */
    List<String> listSentinelIds(Table table) {
        return table.kind() == TableKind.CHILD && seed % 4 >= 2
                ? List.of(
                        convertObjectId(SENTINEL_ID).toString(),
                        convertObjectId((1L << 53) - 1).toString())
                : List.of();
    }

    private Object convertObjectId(long id) {
        return switch (objectIdType) {
            case VARCHAR -> "J" + (int) id;
            case INTEGER -> (int) id;
            default -> id;
        };
    }

    /** Consecutive IDs are equal as doubles. */
    private long createId() {
        return (1L << 56) + ((long) random.nextInt(4) << 40) + positions.size();
    }

    private SkyPosition createPosition() {
        SkyPosition center = CLUSTER_CENTERS.get(random.nextInt(CLUSTER_CENTERS.size()));
        int kind = random.nextInt(20);
        if (kind == 0) {
            return center;
        }
        if (kind < 4) {
            return new SkyPosition(random.nextDouble(200), Math.toDegrees(Math.asin(random.nextDouble(-1, 1))));
        }
        if (kind < 8 && !positions.isEmpty()) {
            return movePosition(
                    positions.get(random.nextInt(positions.size())),
                    Math.pow(10, random.nextDouble(-7, -2.5)),
                    random.nextDouble(360));
        }
        return movePosition(center, Math.pow(10, random.nextDouble(-4, 1)), random.nextDouble(360));
    }
}
