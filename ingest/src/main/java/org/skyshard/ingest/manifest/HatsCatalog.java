package org.skyshard.ingest.manifest;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Properties;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.input.DeclaredRowCount;
import org.skyshard.ingest.reader.input.TableFile;

/** The files that a pattern selects from one HATS catalog, and what the catalog declares about them. */
final class HatsCatalog {
    static final String PARTITION_LIST_NAME = "partition_info.csv";

    private static final List<String> PROPERTIES_NAMES = List.of("hats.properties", "properties");
    private static final Pattern DATA_PATH =
            Pattern.compile("(.*)/Norder=(\\d{1,2})/(?:Dir=\\d+/)?Npix=(\\d{1,18})(\\D.*)?");

    /** Matches the files of a catalog or collection that are no partitions. The thumbnail repeats a row of each. */
    private static final Pattern METADATA_NAME = Pattern.compile(
            "data_thumbnail\\.parquet|per_(partition|pixel)_statistics\\.parquet|partition(_join)?_info\\.csv"
                    + "|((hats|collection)\\.)?properties|(catalog|provenance)_info\\.json|(point_map|skymap(\\.\\d+)?)\\.fits"
                    + "|README\\.md|index\\.html");

    private final Path dataDirectory;
    private final Path catalogDirectory;

    /** What follows the pixel number in the path of the first file, such as {@code .parquet}. */
    private final String suffix;

    private final Map<HatsPartition, List<Path>> pathsByPartition = new LinkedHashMap<>();

    private HatsCatalog(Path dataDirectory, String suffix) {
        this.dataDirectory = dataDirectory;
        this.catalogDirectory = getCatalogDirectory(dataDirectory);
        this.suffix = suffix;
    }

    private static Path getCatalogDirectory(Path dataDirectory) {
        return dataDirectory.endsWith("dataset") ? dataDirectory.resolveSibling("") : dataDirectory;
    }

    static boolean isMetadataFile(Path path) {
        if (!METADATA_NAME.matcher(path.getFileName().toString()).matches()) {
            return false;
        }
        Path directory = path.resolveSibling("");
        return Stream.concat(PROPERTIES_NAMES.stream(), Stream.of(PARTITION_LIST_NAME, "collection.properties"))
                        .anyMatch(name ->
                                Files.exists(getCatalogDirectory(directory).resolve(name)))
                || IntStream.range(0, 30).anyMatch(order -> Files.exists(directory.resolve("Norder=" + order)));
    }

    /** Groups those of {@code paths} that are partitions by their catalog. */
    static List<HatsCatalog> findCatalogs(List<Path> paths) {
        Map<String, HatsCatalog> catalogs = new LinkedHashMap<>();
        for (Path path : paths) {
            Matcher match = DATA_PATH.matcher(path.toString());
            if (match.matches()) {
                HatsCatalog catalog = catalogs.computeIfAbsent(
                        match.group(1),
                        directory -> new HatsCatalog(
                                path.getFileSystem().getPath(directory),
                                path.toString().substring(match.end(3))));
                catalog.pathsByPartition
                        .computeIfAbsent(parsePartition(match.group(2), match.group(3)), _ -> new ArrayList<>())
                        .add(path);
            }
        }
        return List.copyOf(catalogs.values());
    }

    /** Rejects the files of a margin cache, and a thumbnail, beside any other of a table's {@code paths}, whose rows they repeat. */
    static void checkRepeatedRows(ManifestValue location, List<Path> paths) {
        List<HatsCatalog> catalogs = findCatalogs(paths);
        for (Path path : catalogs.isEmpty() ? List.<Path>of() : paths) {
            if (isMetadataFile(path)) {
                throw location.createError("the files include " + path
                        + ", which is a thumbnail or other metadata of a HATS catalog; name the catalog's directory");
            }
        }
        for (HatsCatalog catalog : catalogs) {
            if (catalog.pathsByPartition.values().stream().mapToInt(List::size).sum() < paths.size()
                    && catalog.isMargin(location)) {
                throw location.createError(
                        "the files include the HATS margin cache " + catalog.catalogDirectory
                                + ", which repeats rows of its catalog; name the directory of the collection or of its main catalog");
            }
        }
    }

    private boolean isMargin(ManifestValue location) {
        try {
            for (String name : PROPERTIES_NAMES) {
                if (readProperties(catalogDirectory.resolve(name))
                        .getProperty("dataproduct_type", "")
                        .strip()
                        .equals("margin")) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw location.createError("cannot read the properties of " + catalogDirectory + ": " + e);
        }
    }

    /** The result is empty if the file does not exist. */
    static Properties readProperties(Path path) throws IOException {
        Properties properties = new Properties();
        if (Files.isRegularFile(path)) {
            try (Reader reader = Files.newBufferedReader(path)) {
                properties.load(reader);
            }
        }
        return properties;
    }

    Path getDataDirectory() {
        return dataDirectory;
    }

    /**
     * Checks the files against {@code partition_info.csv}.
     *
     * @param isSelected whether the pattern matches a path, which need not exist
     * @return {@code hats_nrows}, or null if it is absent or the pattern may select only some partitions
     */
    @Nullable
    DeclaredRowCount checkPartitions(Predicate<Path> isSelected, boolean isWholeDirectory) throws IOException {
        Path listPath = catalogDirectory.resolve(PARTITION_LIST_NAME);
        if (!Files.isRegularFile(listPath)) {
            return isWholeDirectory ? findRowCount() : null;
        }
        Set<HatsPartition> partitions = readPartitions(listPath);
        List<HatsPartition> missing = partitions.stream()
                .filter(partition -> !pathsByPartition.containsKey(partition)
                        && isSelected.test(dataDirectory.resolve(partition + suffix)))
                .toList();
        if (!missing.isEmpty()) {
            throw DeclaredRowCount.createError(
                    listPath,
                    "lists the partition " + missing.getFirst() + ", which has no file (" + missing.size() + " of "
                            + partitions.size() + " partitions are missing)");
        }
        for (HatsPartition partition : pathsByPartition.keySet()) {
            if (!partitions.contains(partition)) {
                throw DeclaredRowCount.createError(
                        listPath, "does not list the partition " + partition + ", which has a file");
            }
        }
        // A glob may select only some files of a partition that is a directory.
        boolean hasAllFiles = isWholeDirectory || !suffix.contains("/");
        return hasAllFiles && partitions.size() == pathsByPartition.size() ? findRowCount() : null;
    }

    private @Nullable DeclaredRowCount findRowCount() throws IOException {
        for (String name : PROPERTIES_NAMES) {
            Path path = catalogDirectory.resolve(name);
            String rowCount = readProperties(path).getProperty("hats_nrows", "").strip();
            // Writers use 0 for a count that they have not computed.
            if (rowCount.matches("[1-9]\\d{0,17}")) {
                return new DeclaredRowCount(
                        path,
                        pathsByPartition.values().stream().flatMap(List::stream).toList(),
                        Long.parseLong(rowCount));
            }
        }
        return null;
    }

    private static Set<HatsPartition> readPartitions(Path path) throws IOException {
        Set<HatsPartition> partitions = new LinkedHashSet<>();
        try (CsvReader<NamedCsvRecord> records =
                CsvReader.builder().ofNamedCsvRecord(new TableFile(path, path.toString()).openText())) {
            records.forEach(row -> partitions.add(parsePartition(row.getField("Norder"), row.getField("Npix"))));
        } catch (CsvParseException | NoSuchElementException | NumberFormatException _) {
            throw DeclaredRowCount.createError(
                    path, "lacks an integer Norder or Npix in row " + (partitions.size() + 1));
        }
        return partitions;
    }

    private static HatsPartition parsePartition(String order, String pixel) {
        return new HatsPartition(Integer.parseInt(order.strip()), Long.parseLong(pixel.strip()));
    }
}
