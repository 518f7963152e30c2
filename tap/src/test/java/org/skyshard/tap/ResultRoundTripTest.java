package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.sky.FrameName;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.reader.TableFiles;

/** Reads random results as an upload does. They omit the values that docs/tap.md says a format cannot hold. */
class ResultRoundTripTest extends ServerFixture {
    private static final List<String> NAMES =
            List.of(" x ", "x", "X", "y ", "g mag", "a.b", "a,b", "a\"b", "it's", "<a>", "flux", "2mass", "\\nu", "#n");
    private static final List<String> TEXTS = List.of(
            "star",
            "NGC 224",
            "a,b",
            "a;b",
            "say \"hi\"",
            "12\"",
            "it's",
            "<b>&amp;</b>",
            "α Cen",
            "NA",
            "null",
            "#1",
            " x",
            "[a]",
            "a\tb",
            "two\nlines",
            "\\alpha");
    private static final List<String> UNITS = List.of("", "deg", "arcsec", "rad", "mJy", "km/s", "mas/yr");
    private static final List<String> FRAMES = List.of(
            "ICRS", "FK5", "FK5 J1975", "FK4", "FK4 B1900", "GALACTIC", "SUPERGALACTIC", "ECLIPTIC", "ECLIPTIC J1975");
    private static final List<DataType> TYPES = List.of(
            DataType.BIGINT,
            DataType.SMALLINT,
            DataType.DOUBLE,
            DataType.REAL,
            DataType.BOOLEAN,
            DataType.TIMESTAMP,
            DataType.VARCHAR,
            DataType.BIGINT_ARRAY,
            DataType.DOUBLE_ARRAY,
            DataType.VARCHAR_ARRAY);

    @ParameterizedTest
    @ValueSource(strings = {"votable", "votable/td", "fits", "parquet", "csv", "tsv"})
    void keepsValuesUnitsAndFrames(String format) throws Exception {
        startServer(null);
        SoftAssertions softly = new SoftAssertions();
        for (int seed = 0; seed < Integer.getInteger("skyshard.roundTrips", 100); seed++) {
            FakeResult result = generateResult(new Random(seed), format);
            List<List<String>> expected = formatValues(result);
            Path file = directory.resolve("result." + format.replace("/", ""));
            try (TapResult response = client.executeQuery(new TapQuery("q", format))) {
                Files.copy(response.body(), file, StandardCopyOption.REPLACE_EXISTING);
            }
            try {
                TableFiles.Table table =
                        TableFiles.readTable(file, file.getFileName().toString(), Long.MAX_VALUE);
                softly.assertThat(formatValues(new FakeResult(table.columns(), table.batches())))
                        .as("seed=%d", seed)
                        .isEqualTo(expected);
                softly.assertThat(describeColumns(table.columns(), format))
                        .as("seed=%d", seed)
                        .isEqualTo(describeColumns(result.columns(), format));
            } catch (SkyshardException e) {
                softly.fail("seed=" + seed + " " + e.getMessage() + " " + expected);
            }
        }
        assertThat(softly.errorsCollected()).extracting(Throwable::getMessage).isEmpty();
    }

    /** Makes {@code result} the answer to the query q. Its text is equal for types that a format does not distinguish. */
    private List<List<String>> formatValues(FakeResult result) {
        backend.results.put("q", result);
        return client.fetchRows("q");
    }

    /** Readers strip the spaces around a name. */
    private static List<String> describeColumns(List<ColumnSchema> columns, String format) {
        return columns.stream()
                .map(column -> {
                    Coordinate coordinate = column.getCoordinate();
                    return column.name().strip()
                            + (format.endsWith("sv")
                                    ? ""
                                    : " unit=" + column.unit() + " frame=" + coordinate.getEffectiveFrame());
                })
                .toList();
    }

    private static FakeResult generateResult(Random random, String format) {
        List<String> names = new ArrayList<>(NAMES);
        // Only Parquet keeps names apart that differ in their surrounding spaces.
        names.removeIf(name -> name.equals("x") && !format.equals("parquet"));
        Collections.shuffle(names, random);
        List<ColumnSchema> columns = new ArrayList<>(List.of(new ColumnSchema("id", DataType.BIGINT)));
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            columns.add(
                    new ColumnSchema(names.removeLast(), chooseItem(TYPES, random), chooseItem(UNITS, random), "", ""));
        }
        FrameName frame = FrameName.parse(chooseItem(FRAMES, random));
        String unit = chooseItem(List.of("deg", "rad"), random);
        for (Axis axis : List.of(Axis.LONGITUDE, Axis.LATITUDE)) {
            Coordinate coordinate = new Coordinate(frame, axis, AngleUnit.parse(unit), Evidence.DECLARED);
            columns.add(new ColumnSchema(names.removeLast(), DataType.DOUBLE, unit, coordinate.formatUcd(), "")
                    .withCoordinate(coordinate));
        }
        int rowCount = random.nextInt(1, 6);
        List<ColumnVector> vectors =
                new ArrayList<>(List.of(new LongColumn(random.longs(rowCount).toArray(), null)));
        columns.stream().skip(1).forEach(column -> vectors.add(generateVector(column.type(), rowCount, random)));
        return new FakeResult(columns, List.of(new Batch(rowCount, vectors)));
    }

    private static ColumnVector generateVector(DataType type, int rowCount, Random random) {
        if (type.isArray()) {
            ArrayEncoder arrays = new ArrayEncoder(type);
            for (int row = 0; row < rowCount; row++) {
                int elementCount = random.nextInt(1, 4);
                arrays.appendElements(generateVector(type.getElementType(), elementCount, random), 0, elementCount);
                arrays.finishArray();
            }
            return arrays.getVector();
        }
        ColumnBuilder values = ColumnBuilder.create(type);
        for (int row = 0; row < rowCount; row++) {
            values.appendObject(random.nextInt(8) == 0 ? null : generateValue(type, random));
        }
        return values.build();
    }

    private static Object generateValue(DataType type, Random random) {
        return switch (type) {
            case BIGINT -> random.nextLong();
            case SMALLINT -> random.nextInt(-500, 500);
            case DOUBLE -> random.nextDouble(-1.5, 1.5);
            case REAL -> (float) random.nextGaussian();
            case BOOLEAN -> random.nextBoolean();
            case TIMESTAMP -> random.nextLong(2_000_000_000_000_000L);
            default -> chooseItem(TEXTS, random);
        };
    }

    private static <T> T chooseItem(List<T> items, Random random) {
        return items.get(random.nextInt(items.size()));
    }
}
