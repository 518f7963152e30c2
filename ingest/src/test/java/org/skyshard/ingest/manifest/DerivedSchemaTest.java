package org.skyshard.ingest.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.TableEntries;

/** Resolves the versions of one table without loading rows. A file is its text, or its columns, each as {@code NAME[:UNIT[:UCD]]}. */
class DerivedSchemaTest {
    private static final String POSITION = "kind: replicated, ra_column: ra, dec_column: dec";
    private static final String GALACTIC_COLUMNS = "lon:deg:pos.galactic.lon,lat:deg:pos.galactic.lat";

    private record Version(TableSchema schema, String definition) {}

    @TempDir
    Path directory;

    @Test
    void exportsAFrameThatAFileOnlySuggests() throws IOException {
        TableSchema table = resolveVersion(
                        null,
                        "kind: replicated",
                        "\\RADESYS='FK4'\n|     p|     q|     s|\n|double|double|double|\n    1.5    2.5    3.5\n")
                .schema();
        assertThat(ManifestFormatter.formatManifest(new ReleaseSchema("dr1", "", 0, 1, List.of(table))))
                .contains("frame: POSSIBLY FK4");
        assertThat(resolveVersion(null, "kind: replicated, columns: [{name: p, frame: POSSIBLY FK4}]", "p")
                        .schema()
                        .columns()
                        .getFirst()
                        .getCoordinate())
                .isEqualTo(table.columns().getFirst().getCoordinate());
    }

    @Test
    void keepsTheDefinitionOfAnAppendedTable() throws IOException {
        Version base = resolveVersion(
                null, POSITION + ", columns: [{name: ra, frame: FK4}, {name: dec, frame: FK4}]", "ra,dec,flux");
        assertThat(resolveVersion(
                        base, "mode: append, skip_lines: 1, columns: [{name: flux, type: DOUBLE}]", "ra,dec,flux"))
                .isEqualTo(base);
    }

    @Test
    void appendsNumbersToAnEmptyColumnAsNumbers() throws IOException {
        assertThat(findTypeAfterAppend("id,x\n1,\n")).isEqualTo(DataType.DOUBLE);
    }

    @ParameterizedTest
    @CsvSource({
        "mode: append,9,true",
        "mode: append,;9.5,true",
        "mode: append,None,false",
        "mode: append,9;61A,false",
        "mode: append,007,false",
        "mode: replace,None;9,true",
        "mode: replace,None,false",
        "mode: replace,9;61A,false",
        "'mode: replace, columns: [{name: x, type: BIGINT}]',9,false"
    })
    void findsAColumnThatIsTextOnlyInABaseOfVersion03(String keys, String values, boolean isFound) throws IOException {
        Version base = new Version(
                resolveVersion(null, "kind: replicated", "id,x\n1,None\n").schema(), "");
        List<String> files = Splitter.on(';')
                .splitToStream(values)
                .map(value -> "id,x\n2," + value + "\n")
                .toList();
        LoadManifest.Table table =
                parseManifest(base, keys, files.size()).tables().getFirst();
        List<FileLayout> layouts = files.stream()
                .map(file -> TableFiles.inspect(
                        TableFile.wrapBytes(file.getBytes(StandardCharsets.UTF_8), "t.csv"),
                        table.mode() == LoadManifest.Mode.APPEND))
                .toList();
        TableSchema stored = TableEntries.toSchema(
                TableEntries.toEntry(base.schema()).toBuilder().setRowCount(1).build());
        assertThat(InheritedTextColumns.findColumns(table, layouts, stored).keySet())
                .isEqualTo(isFound ? Set.of(1) : Set.of());
    }

    private DataType findTypeAfterAppend(String baseText) throws IOException {
        Version base = resolveVersion(null, "kind: replicated", baseText);
        return resolveVersion(base, "mode: append", "id,x\n2,9\n")
                .schema()
                .columns()
                .getLast()
                .type();
    }

    @Test
    void exportsAFrameThatCannotBeConverted() throws IOException {
        TableSchema table = resolveVersion(
                        null, "kind: replicated, columns: [{name: x, frame: UNCONVERTIBLE TETE}]", "x")
                .schema();
        assertThat(table.columns().getFirst().getCoordinate().frame()).hasToString("TETE");
        assertThat(ManifestFormatter.formatManifest(new ReleaseSchema("dr1", "", 0, 1, List.of(table))))
                .contains("frame: UNCONVERTIBLE TETE");
        assertThatThrownBy(() -> resolveVersion(null, "kind: replicated, columns: [{name: x, frame: GALATIC}]", "x"))
                .hasMessageContaining("unknown frame");
    }

    @Test
    void comparesAppendedUnitsAsOneLoadDoes() throws IOException {
        Version base = resolveVersion(null, "kind: replicated", "flux");
        assertThatThrownBy(() -> resolveVersion(base, "mode: append", "flux:mJy", "flux:Jy"))
                .hasMessageContaining("unit Jy, but mJy");
        for (Version version : List.of(
                resolveVersion(base, "mode: append", "flux:mJy"),
                resolveVersion(null, "kind: replicated", "flux", "flux:mJy"),
                resolveVersion(null, "kind: replicated, columns: [{name: flux, unit: mJy}]", "flux"))) {
            assertThat(resolveVersion(version, "mode: append", "flux", "flux:mJy"))
                    .isEqualTo(version);
            assertThatThrownBy(() -> resolveVersion(version, "mode: append", "flux:Jy"))
                    .hasMessageContaining("unit Jy, but mJy");
            assertThat(resolveVersion(version, "mode: append, columns: [{name: flux, unit: mJy}]", "flux:Jy"))
                    .isEqualTo(version);
        }
    }

    @Test
    void refusesAStatedFrameOtherThanThatOfTheTable() throws IOException {
        String keys = "kind: replicated, ra_column: lon, dec_column: lat";
        assertThatThrownBy(() -> resolveVersion(null, keys, "lon,lat", GALACTIC_COLUMNS))
                .hasMessageContaining("frame GALACTIC");
        for (String columns : List.of("", ", columns: [{name: lon, frame: FK4}, {name: lat, frame: FK4}]")) {
            Version base = resolveVersion(null, keys + columns, "lon,lat");
            assertThat(resolveVersion(base, "mode: append", "lon,lat")).isEqualTo(base);
            assertThatThrownBy(() -> resolveVersion(base, "mode: append", GALACTIC_COLUMNS))
                    .hasMessageContaining("frame GALACTIC");
        }
        Version galactic = resolveVersion(null, keys, GALACTIC_COLUMNS, "lon,lat");
        assertThat(resolveVersion(galactic, "mode: append", "lon,lat", GALACTIC_COLUMNS))
                .isEqualTo(galactic);
    }

    @Test
    void refusesAReplacementThatContradictsAnInheritedDeclaration() throws IOException {
        Version base = resolveVersion(
                null, "kind: replicated, columns: [{name: flux, unit: mJy}, {name: lon, frame: FK4}]", "lon,lat,flux");
        assertThat(resolveVersion(base, "mode: replace", "lon,lat,flux", "lon,lat,flux:mJy"))
                .isEqualTo(base);
        assertThatThrownBy(() -> resolveVersion(base, "mode: replace", "lon,lat,flux", "lon,lat,flux:Jy"))
                .hasMessageContaining("unit Jy, but the base's manifest declares mJy");
        assertThatThrownBy(() -> resolveVersion(base, "mode: replace", GALACTIC_COLUMNS + ",flux"))
                .hasMessageContaining("frame GALACTIC, but the base's manifest declares FK4");
        assertThat(resolveVersion(base, "mode: replace, columns: []", "flux:Jy")
                        .schema()
                        .columns()
                        .getFirst()
                        .unit())
                .isEqualTo("Jy");
        assertThat(resolveVersion(base, "mode: replace, columns: [{name: flux, unit: mJy}]", "flux:Jy")
                        .schema()
                        .columns()
                        .getFirst()
                        .unit())
                .isEqualTo("mJy");
    }

    @ParameterizedTest
    @CsvSource({"append,RADESYS='ICRS'", "append,EQUINOX=2000.0", "replace,RADESYS='ICRS'"})
    void refusesAStatedIcrsUnderAnInheritedFrame(String mode, String keyword) throws IOException {
        String file = "\\" + keyword + "\n|    ra|   dec|\n|double|double|\n    1.5    2.5\n";
        Version icrs = resolveVersion(null, POSITION, file);
        assertThat(icrs).isEqualTo(resolveVersion(null, POSITION, "ra,dec"));
        assertThat(resolveVersion(icrs, "mode: " + mode, "ra,dec", file)).isEqualTo(icrs);
        String declarations = ", columns: [{name: ra, frame: FK4}, {name: dec, frame: FK4}]";
        Version base = resolveVersion(null, POSITION + declarations, file);
        assertThatThrownBy(() -> resolveVersion(base, "mode: " + mode, file)).hasMessageContaining("frame ICRS");
        assertThat(resolveVersion(base, "mode: " + mode + declarations, file)).isEqualTo(base);
    }

    @Test
    void storesNoGalacticPositionAsIcrsOnABaseOfVersion03() throws IOException {
        Version named = createOldVersion("glon:deg:pos.eq.ra;meta.main,glat:deg:pos.eq.dec;meta.main");
        assertThat(resolveVersion(named, "mode: replace", "glon,glat").schema().findPositionSources())
                .containsExactly(0, 1);
        assertThatThrownBy(() -> resolveVersion(named, "mode: append", "glon,glat"))
                .hasMessageContaining("frame GALACTIC");
        for (String file : List.of(GALACTIC_COLUMNS, "lon,lat")) {
            assertThatThrownBy(() -> resolveVersion(createOldVersion(GALACTIC_COLUMNS), "mode: append", file))
                    .hasMessageContaining("frame GALACTIC");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "GLON (deg),GLAT (deg),GALACTIC",
        "l_deg,b_deg,GALACTIC",
        "RA (B1950),Dec (B1950),FK4",
        "RAB1900,DEB1900,FK4 B1900",
        "RA.B1950,DE.B1950,FK4",
        "b1950_ra,b1950_dec,FK4",
        "R.A. 1875,Decl. 1875,FK4 B1875",
        "RAJ1975,DEJ1975,FK5 J1975",
        "SGL,SGB,SUPERGALACTIC"
    })
    void refusesAPositionWhoseNamesSuggestAFrame(String longitude, String latitude, String frame) {
        assertThatThrownBy(() -> resolvePosition(longitude, latitude)).hasMessageEndingWith("such as frame: " + frame);
    }

    @ParameterizedTest
    @CsvSource({
        "RA (deg),Dec (deg),0",
        "RAJ2015.5,DEJ2015.5,0",
        "ra_1991,dec_1991,0",
        "ra_ep1950,dec_ep1950,0",
        "Galactic Longitude,Galactic Latitude,2"
    })
    void acceptsAPositionWhoseNamesStateItsFrame(String longitude, String latitude, int sourceCount)
            throws IOException {
        assertThat(resolvePosition(longitude, latitude).findPositionSources()).hasSize(sourceCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            REAL | 60000.123456 | false
            REAL | 16777217 | false
            REAL | 12.345678 | true
            REAL | 0.10000000149011612 | true
            REAL | 20.007812 | true
            REAL | 20.007813 | true
            REAL | 1.5474251e+26 | true
            REAL | 1e-50 | false
            REAL | 1e-5 | true
            REAL | None | true
            REAL_ARRAY | [60000.123456] | false
            REAL_ARRAY | "[1.5, 16777217]" | false
            REAL_ARRAY | "[1.5, null, 12.345678]" | true
            DOUBLE_ARRAY | [60000.123456] | true
            BIGINT | 007 | false
            BIGINT | 123456789.0 | true
            VARCHAR | 61.0 | false
            VARCHAR | 61 | true
            """)
    void refusesAppendedTextThatTheBaseTypeWouldChange(DataType type, String value, boolean isAccepted)
            throws IOException {
        TableSchema base = new TableSchema(
                "t", TableKind.CHILD, "", List.of(new ColumnSchema("x", type)), 0, -1, -1, "", 0, List.of());
        TableFile file = TableFile.wrapBytes(("x\n" + value).getBytes(StandardCharsets.UTF_8), "t.csv");
        ManifestValue name = new ManifestValue("x", "");
        AppendedFileChecker checker = new AppendedFileChecker(
                new LoadManifest.Table(
                        name,
                        TableKind.CHILD,
                        "",
                        List.of(file),
                        name,
                        null,
                        null,
                        null,
                        List.of(),
                        null,
                        false,
                        List.of(),
                        List.of(),
                        LoadManifest.Mode.APPEND,
                        "",
                        null),
                base);
        List<FileLayout> layouts = List.of(TableFiles.inspect(file, true));
        if (isAccepted) {
            assertThat(checker.checkFiles(layouts)).isEqualTo(base);
        } else {
            assertThatThrownBy(() -> checker.checkFiles(layouts)).hasMessageContaining("but " + type + " in the base");
        }
    }

    @Test
    void roundsAppendedValuesOnlyForATypeThatNoExportDeclared() throws IOException {
        Version declared = resolveVersion(null, POSITION + ", columns: [{name: mjd, type: REAL}]", "ra,dec,mjd");
        assertThat(resolveVersion(declared, "mode: append", "ra,dec,mjd")).isEqualTo(declared);
        Version exported = resolveVersion(
                null,
                POSITION
                        + ", columns: [{name: mjd, type: REAL}, {name: ra, type: DOUBLE, ucd: pos.eq.ra}, {name: dec, type: DOUBLE, ucd: pos.eq.dec}]",
                "ra,dec,mjd");
        assertThatThrownBy(() -> resolveVersion(exported, "mode: append", "ra,dec,mjd"))
                .hasMessageContaining("is DOUBLE, but REAL");
    }

    private TableSchema resolvePosition(String longitude, String latitude) throws IOException {
        return resolveVersion(
                        null,
                        "kind: replicated, ra_column: " + longitude + ", dec_column: " + latitude,
                        longitude + "," + latitude)
                .schema();
    }

    private static Version createOldVersion(String columns) {
        return new Version(
                new TableSchema(
                        "t",
                        TableKind.REPLICATED,
                        "",
                        parseColumns(columns),
                        TableSchema.NO_COLUMN,
                        0,
                        1,
                        "",
                        0,
                        List.of()),
                "");
    }

    private static List<ColumnSchema> parseColumns(String columns) {
        return Splitter.on(',')
                .splitToStream(columns)
                .map(column -> Splitter.on(':').splitToList(column + "::"))
                .map(parts -> new ColumnSchema(parts.get(0), DataType.DOUBLE, parts.get(1), parts.get(2), ""))
                .toList();
    }

    private LoadManifest parseManifest(@Nullable Version base, String keys, int fileCount) throws IOException {
        List<String> names = new ArrayList<>();
        for (int file = 0; file < fileCount; file++) {
            names.add(Files.writeString(directory.resolve("file" + file), "")
                    .getFileName()
                    .toString());
        }
        Path path = Files.writeString(
                directory.resolve("release.yaml"),
                "release: next\n" + (base == null ? "" : "base: previous\n") + "tables: [{name: t, files: " + names
                        + ", " + keys + "}]");
        return ManifestParser.parseManifest(path, (_, _) -> createManifest(Objects.requireNonNull(base)));
    }

    private Version resolveVersion(@Nullable Version base, String keys, String... files) throws IOException {
        LoadManifest manifest = parseManifest(base, keys, files.length);
        List<FileLayout> layouts = Stream.of(files)
                .map(file -> file.contains("\n")
                        ? TableFiles.inspect(TableFile.wrapBytes(file.getBytes(StandardCharsets.UTF_8), "t"))
                        : new FileLayout(parseColumns(file), Set.of(), List.of()))
                .toList();
        return new Version(
                SchemaResolver.resolveSchemas(
                                manifest, List.of(layouts), base == null ? Map.of() : Map.of("t", base.schema()))
                        .getFirst(),
                manifest.tables().getFirst().definition());
    }

    private static ReleaseManifest createManifest(Version version) {
        return ReleaseManifest.parse(ManifestEntry.newBuilder()
                .setFormatVersion(ReleaseManifest.FORMAT_VERSION)
                .setName("previous")
                .addTables(TableEntries.toEntry(version.schema()).toBuilder().setDefinition(version.definition()))
                .build()
                .toByteArray());
    }
}
