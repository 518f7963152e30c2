package org.skyshard.ingest.hats;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.skyshard.common.sky.Healpix;
import org.skyshard.ingest.manifest.HatsPartition;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.storage.parquet.NestedParquetWriter;

/** The paths and the metadata files of a HATS collection: a catalog and its margin cache, with a partition for each chunk. */
record HatsCollection(Path directory, HatsSchema schema, ChunkMap chunks) {
    Path getPartitionPath(int chunk) {
        return getDataPath(getName(), chunk);
    }

    Path getMarginPath(int chunk) {
        return getDataPath(getMarginName(), chunk);
    }

    /** The maps have the row count of each chunk that has a file. HATS has no margin cache without partitions. */
    void writeMetadata(SortedMap<Integer, Long> rowCounts, SortedMap<Integer, Long> marginRowCounts)
            throws IOException {
        Map<String, String> properties =
                new HashMap<>(Map.of("obs_collection", getName(), "hats_primary_table_url", getName()));
        writeCatalogMetadata(getName(), rowCounts, Map.of("dataproduct_type", "object"));
        if (!marginRowCounts.isEmpty()) {
            writeCatalogMetadata(
                    getMarginName(),
                    marginRowCounts,
                    Map.of(
                            "dataproduct_type",
                            "margin",
                            "hats_primary_table_url",
                            getName(),
                            "hats_margin_threshold",
                            Double.toString(schema.marginArcsec())));
            properties.put("all_margins", getMarginName());
            properties.put("default_margin", getMarginName());
        }
        writeProperties(directory.resolve("collection.properties"), properties);
    }

    private void writeCatalogMetadata(
            String name, SortedMap<Integer, Long> rowCounts, Map<String, String> typeProperties) throws IOException {
        Path catalogDirectory = directory.resolve(name);
        Path dataDirectory = catalogDirectory.resolve("dataset");
        try (OutputStream output = FlatFileWriter.createFile(dataDirectory.resolve("_common_metadata"))) {
            new NestedParquetWriter(output, schema.toFileSchema()).finish();
        }
        NestedParquetWriter.writeSummary(
                dataDirectory,
                schema.toFileSchema(),
                rowCounts.keySet().stream()
                        .map(chunk -> getDataPath(name, chunk))
                        .toList());
        Files.writeString(
                catalogDirectory.resolve("partition_info.csv"),
                rowCounts.keySet().stream()
                        .map(chunk -> chunks.getOrder(chunk) + "," + chunks.getCell(chunk) + "\n")
                        .collect(Collectors.joining("", "Norder,Npix\n", "")));
        List<String> columnNames = ColumnNames.getNames(schema.parent().columns());
        Map<String, String> properties = new HashMap<>(typeProperties);
        properties.put("obs_collection", name);
        properties.put(
                "hats_nrows",
                Long.toString(
                        rowCounts.values().stream().mapToLong(count -> count).sum()));
        properties.put(
                "hats_order",
                Integer.toString(
                        rowCounts.keySet().stream().mapToInt(chunks::getOrder).reduce(0, Math::max)));
        properties.put("hats_col_ra", columnNames.get(schema.parent().raColumn()));
        properties.put("hats_col_dec", columnNames.get(schema.parent().decColumn()));
        properties.put("hats_col_healpix", HatsSchema.INDEX_COLUMN);
        properties.put("hats_col_healpix_order", Integer.toString(Healpix.MAX_ORDER));
        properties.put("hats_npix_suffix", ".parquet");
        properties.put("hats_builder", "skyshard");
        writeProperties(catalogDirectory.resolve("hats.properties"), properties);
        writeProperties(catalogDirectory.resolve("properties"), properties);
    }

    private static void writeProperties(Path path, Map<String, String> values) throws IOException {
        Properties properties = new Properties();
        values.forEach(properties::setProperty);
        try (OutputStream output = Files.newOutputStream(path)) {
            properties.store(output, null);
        }
    }

    private String getName() {
        return schema.parent().name();
    }

    private String getMarginName() {
        return getName() + "_margin";
    }

    private Path getDataPath(String catalogName, int chunk) {
        return directory.resolve(catalogName, "dataset", getPartition(chunk) + ".parquet");
    }

    HatsPartition getPartition(int chunk) {
        return new HatsPartition(chunks.getOrder(chunk), chunks.getCell(chunk));
    }
}
