package org.skyshard.ingest.manifest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.reader.TableFiles;
import org.skyshard.ingest.reader.input.DeclaredRowCount;
import org.skyshard.ingest.reader.input.TableFile;

class FileSelectionTest {
    private static final String RULE = "-".repeat(80) + "\n";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({".,.csv", "main,.csv", "./main/,.csv", "main/dataset,.csv", "main/**/Npix=*.csv,.csv", "main,/part0.csv"
    })
    void checksAHatsCatalog(String pattern, String suffix) throws IOException {
        String partition = writeHatsCatalog(suffix);
        assertThat(loadRows(pattern)).hasSize(2);
        writeFile(partition.formatted(5), "id\n5\n6\n");
        assertThatThrownBy(() -> loadRows(pattern)).hasMessageContainingAll("properties declares 2 rows", "hold 3");
        writeFile(partition.formatted(6), "id\n6\n");
        assertThatThrownBy(() -> loadRows(pattern))
                .hasMessageContaining("does not list the partition Norder=0/Dir=0/Npix=6");
        Files.delete(directory.resolve(partition.formatted(5)));
        assertThatThrownBy(() -> loadRows(pattern)).hasMessageContaining("Npix=5, which has no file");
    }

    @ParameterizedTest
    @ValueSource(strings = {"**/Npix=*.csv", "*/dataset/**/*.csv"})
    void refusesAMarginCacheBesideItsCatalog(String pattern) throws IOException {
        writeFile(writeHatsCatalog(".csv").formatted(4).replace("main", "margin"), "id\n5\n");
        writeFile("margin/hats.properties", "dataproduct_type=margin\n");
        assertThatThrownBy(() -> loadRows(pattern)).hasMessageContaining("HATS margin cache");
        assertThat(loadRows(".")).hasSize(2);
        assertThat(loadRows("margin")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"main/dataset/**", "main/**", "**", "**/*.{csv,parquet}"})
    void skipsTheMetadataOfAHatsCatalog(String pattern) throws IOException {
        writeHatsCatalog(".csv");
        writeFile("main/dataset/data_thumbnail.parquet", "id\n4\n");
        writeFile("main/skymap.2.fits", "id\n4\n");
        assertThat(loadRows(pattern)).hasSize(2);
        assertThat(loadRows("main/dataset/data_thumbnail.parquet")).hasSize(1);
        assertThatThrownBy(() -> loadRows("main/dataset/*.parquet")).hasMessageContaining("no file matches");
        assertThatThrownBy(() -> new FilePatterns(directory)
                        .findFiles(List.of(
                                new ManifestValue(pattern, ""),
                                new ManifestValue("main/dataset/data_thumbnail.parquet", ""))))
                .hasMessageContaining("is a thumbnail");
    }

    @Test
    void loadsAHatsIndexTable() throws IOException {
        writeFile("index/hats.properties", "dataproduct_type=index\n");
        writeFile("index/dataset/index/part.0.csv", "id,Norder,Npix\n4,0,4\n");
        assertThat(loadRows("index")).hasSize(1);
    }

    @Test
    void loadsThePartitionsThatAPatternSelects() throws IOException {
        String partition = writeHatsCatalog(".csv");
        Files.delete(directory.resolve(partition.formatted(5)));
        assertThat(loadRows("main/**/Npix=4*")).hasSize(1);
        assertThat(loadRows(partition.formatted(4))).hasSize(1);
        Files.delete(directory.resolve(partition.formatted(4)));
        assertThatThrownBy(() -> loadRows("main")).hasMessageContaining("partitions are all missing");
    }

    @ParameterizedTest
    @ValueSource(strings = {"data", "./data", "data/*.csv", "*/*.csv", "."})
    void checksAParquetSummary(String pattern) throws IOException {
        writeFile("data/a.csv", "id\n1\n2\n");
        List<RowGroup> rowGroups = List.of("a.csv", "a.csv", "b.csv").stream()
                .map(name -> new RowGroup(List.of(new ColumnChunk(0).setFile_path(name)), 0, 1))
                .toList();
        try (OutputStream output = Files.newOutputStream(directory.resolve("data/_metadata"))) {
            output.write("PAR1".getBytes(ISO_8859_1));
            Util.writeFileMetaData(new FileMetaData(1, List.of(), 3, rowGroups), output);
        }
        assertThatThrownBy(() -> loadRows(pattern)).hasMessageContaining("lists the file b.csv, which is missing");
        assertThat(loadRows("data/a*")).hasSize(2);
        writeFile("data/b.csv", "id\n");
        assertThatThrownBy(() -> loadRows(pattern)).hasMessageContainingAll("declares 1 rows", "b.csv holds 0");
        writeFile("data/b.csv", "id\n3\n");
        writeFile("data/appended.csv", "id\n4\n");
        assertThat(loadRows(pattern)).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({
        "cds,t.dat",
        "cds/t.dat,'a.dat, t.dat'",
        "cds/*,'a.dat\n   t.dat'",
        "cds/*.dat,?.dat",
        "cds,[r-u].dat",
        "cds,t.dat.gz",
        "cds,t"
    })
    void readsACdsTableWithItsReadMe(String pattern, String describedNames) throws IOException {
        writeReadMe(describedNames);
        writeFile("cds/t.dat", " 1|M 31\n 2\n");
        assertThat(loadRows(pattern)).hasToString("[[1, M 31], [2, null]]");
        writeFile("cds/t.dat", " 1|M 31\n");
        assertThatThrownBy(() -> loadRows(pattern)).hasMessageContaining("declares 2 records, but the file holds 1");
    }

    @Test
    void checksTheRecordCountOfAMultipartCdsTable() throws IOException {
        writeReadMe("t.dat");
        writeFile("cds/t.dat.00", " 1 M 31\n");
        assertThatThrownBy(() -> loadRows("cds/t.dat.*")).hasMessageContaining("ReadMe declares 2 rows");
        assertThatThrownBy(() -> loadRows("*/t.dat.*")).hasMessageContaining("ReadMe declares 2 rows");
        writeFile("cds/t.dat.01", " 2 M 32\n");
        assertThat(loadRows("cds")).hasToString("[[1, M 31], [2, M 32]]");
        assertThat(loadRows("cds/*1")).hasSize(1);
    }

    private void writeReadMe(String describedNames) throws IOException {
        String description = "Byte-by-byte Description of file: %s\n" + RULE
                + " Bytes Format Units Label Explanations\n" + RULE + "%s\n" + RULE;
        writeFile(
                "cds/ReadMe",
                "File Summary:\nt.dat  7  2  Galaxies\n"
                        + description.formatted("refs.dat", " 1- 9 A9 --- ref Reference")
                        + description.formatted(describedNames, " 1- 2 I2 --- id Number\n 4- 7 A4 --- name Name")
                        + "(End)\n");
    }

    /** Returns the format string of a partition's path. */
    private String writeHatsCatalog(String suffix) throws IOException {
        String partition = "main/dataset/Norder=0/Dir=0/Npix=%d" + suffix;
        writeFile("collection.properties", "hats_primary_table_url=main\n");
        writeFile("main/properties", "hats_nrows=2\n");
        writeFile("main/partition_info.csv", "Norder,Npix\n0,4\n0,5\n");
        writeFile(partition.formatted(4), "id\n4\n");
        writeFile(partition.formatted(5), "id\n5\n");
        return partition;
    }

    private List<List<Object>> loadRows(String pattern) {
        List<TableFile> files = new FilePatterns(directory).findFiles(List.of(new ManifestValue(pattern, "")));
        DeclaredRowCount.checkFiles(
                files, path -> readRows(new TableFile(path, path.toString())).size());
        return files.stream().flatMap(file -> readRows(file).stream()).toList();
    }

    private static List<List<Object>> readRows(TableFile file) {
        return TableFiles.readTable(file, Long.MAX_VALUE).batches().stream()
                .flatMap(batch -> Batches.toRows(batch).stream())
                .toList();
    }

    private void writeFile(String name, String text) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        Files.writeString(directory.resolve(name), text);
    }
}
