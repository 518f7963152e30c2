package org.skyshard.storage.release;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.storage.merge.FileParts;
import org.skyshard.storage.proto.BaseEntry;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.proto.TableEntry;

/**
 * The immutable description of a release. Chunk IDs are dense and in HEALPix order. A <em>placement unit</em> is a set
 * of files that are stored together: unit i is chunk i, and the index shards follow the chunks.
 */
public final class ReleaseManifest {
    public static final int FORMAT_VERSION = 1;

    /** A reader of version 1 would mistake an external catalog for a release. */
    static final int EXTERNAL_FORMAT_VERSION = 2;

    /** For releases and catalogs with a base, secondary indexes, sentinel IDs or a partitioned table without a position. */
    public static final int LATEST_FORMAT_VERSION = 3;

    private static final int MAXIMUM_CACHED_COMBINATION_COUNT = 16;

    private final ManifestEntry entry;
    private final ReleaseSchema schema;
    /** For each table the unit of its first index shard, then the unit count. */
    private final int[] firstIndexUnits;

    /** The catalogs whose value-added tables {@link #addCatalogs} has appended. */
    private final List<ReleaseManifest> catalogs;

    /** The stored manifest that this one extends, or this one. */
    private final ReleaseManifest base;

    private final Cache<List<String>, ReleaseManifest> combinations = Caffeine.newBuilder()
            .maximumSize(MAXIMUM_CACHED_COMBINATION_COUNT)
            .softValues()
            .build();

    private final Map<String, IndexChunks> indexChunksByTable = new ConcurrentHashMap<>();

    private ReleaseManifest(
            ManifestEntry entry, String hash, @Nullable ReleaseManifest base, List<ReleaseManifest> catalogs) {
        this.base = base == null ? this : base;
        this.catalogs = catalogs;
        this.entry = entry;
        schema = new ReleaseSchema(
                entry.getName(),
                hash,
                entry.getOverlapDegrees(),
                entry.getChunksCount(),
                entry.getTablesList().stream().map(TableEntries::toSchema).toList(),
                entry.getExternal(),
                entry.getParent().getName());
        firstIndexUnits = new int[entry.getTablesCount() + 1];
        firstIndexUnits[0] = entry.getChunksCount();
        for (int table = 0; table < entry.getTablesCount(); table++) {
            firstIndexUnits[table + 1] =
                    firstIndexUnits[table] + entry.getTables(table).getIndexShardsCount();
        }
    }

    public static ReleaseManifest parse(byte[] bytes) {
        ManifestEntry entry;
        try {
            entry = ManifestEntry.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "invalid release manifest: " + e.getMessage(), e);
        }
        int expectedVersion = entry.getExternal() ? EXTERNAL_FORMAT_VERSION : FORMAT_VERSION;
        if (entry.getFormatVersion() != expectedVersion && entry.getFormatVersion() != LATEST_FORMAT_VERSION) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "release manifest has format_version=" + entry.getFormatVersion() + ", expected=" + expectedVersion
                            + " or " + LATEST_FORMAT_VERSION);
        }
        return new ReleaseManifest(entry, Hashing.sha256().hashBytes(bytes).toString(), null, List.of());
    }

    /**
     * Returns a manifest for queries that also has the value-added tables of this release among {@code manifests}, which may
     * be results of this method. It keeps this release's hash, so that its scans share convoys with all others.
     */
    public ReleaseManifest addCatalogs(Collection<ReleaseManifest> manifests) {
        SortedMap<String, ReleaseManifest> catalogsByHash = new TreeMap<>();
        for (ReleaseManifest manifest : Iterables.concat(catalogs, manifests)) {
            for (ReleaseManifest catalog : manifest.catalogs.isEmpty() ? List.of(manifest) : manifest.catalogs) {
                if (catalog.getParentHash().equals(getHash())) {
                    catalogsByHash.put(catalog.getHash(), catalog);
                }
            }
        }
        return catalogsByHash.size() == catalogs.size()
                ? this
                : base.combinations.get(
                        List.copyOf(catalogsByHash.keySet()),
                        _ -> base.createCombination(List.copyOf(catalogsByHash.values())));
    }

    private ReleaseManifest createCombination(List<ReleaseManifest> addedCatalogs) {
        if (addedCatalogs.stream().map(ReleaseManifest::getName).distinct().count() < addedCatalogs.size()) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "a value-added catalog of release " + getName() + " was replaced during a scan");
        }
        ManifestEntry.Builder combined = entry.toBuilder();
        for (ReleaseManifest catalog : addedCatalogs) {
            catalog.schema.tables().stream()
                    .filter(catalog.schema::isValueAdded)
                    .forEach(table -> combined.addTables(catalog.getTableEntry(table.name())));
        }
        return new ReleaseManifest(combined.build(), getHash(), this, addedCatalogs);
    }

    /** Returns the tables that {@link #addCatalogs} has added. */
    public List<String> listValueAddedTables() {
        return Lists.transform(
                schema.tables()
                        .subList(base.schema.tables().size(), schema.tables().size()),
                TableSchema::name);
    }

    /** Returns the manifest hash of the release with whose chunks this catalog is stored, otherwise an empty string. */
    public String getParentHash() {
        return entry.getParent().getManifestHash();
    }

    public byte[] toBytes() {
        return entry.toByteArray();
    }

    public String getName() {
        return entry.getName();
    }

    /** Returns the SHA-256 of {@link #toBytes}, in hexadecimal. */
    public String getHash() {
        return schema.manifestHash();
    }

    /** Returns the {@link #getHash hash} that the release had after its load. A restore keeps it. */
    public String getOriginHash() {
        return entry.getOriginHash().isEmpty() ? getHash() : entry.getOriginHash();
    }

    /** Returns the relative directory, without a trailing slash, of the files that the load of this release wrote. */
    public String getDirectory() {
        return entry.getDirectory();
    }

    /** Returns the directory of the first release in the chain of bases. Only releases of one lineage share files. */
    public String getLineage() {
        return entry.hasBase() ? entry.getBase().getLineage() : entry.getDirectory();
    }

    /** Returns the default instance, whose strings are empty, unless this is a derived release. */
    public BaseEntry getBase() {
        return entry.getBase();
    }

    public ManifestEntry getEntry() {
        return entry;
    }

    public ReleaseSchema getSchema() {
        return schema;
    }

    public int getReplicationFactor() {
        return entry.getReplicationFactor();
    }

    public int getChunkCount() {
        return entry.getChunksCount();
    }

    /** Parses the entry on every call, in about a microsecond. */
    public ChunkEntry getChunk(int chunkId) {
        ChunkEntry chunk = parseChunk(chunkId);
        for (ReleaseManifest catalog : catalogs) {
            for (ChunkTableEntry part : catalog.getChunk(chunkId).getTablesList()) {
                TableSchema table = catalog.schema.tables().get(part.getTable());
                if (catalog.schema.isValueAdded(table)) {
                    chunk = chunk.toBuilder()
                            .addTables(catalog.addDirectories(part).setTable(getTableIndex(table.name())))
                            .build();
                }
            }
        }
        return chunk;
    }

    /** Makes the files of {@code part} valid in a manifest of another lineage. */
    private ChunkTableEntry.Builder addDirectories(ChunkTableEntry part) {
        UnaryOperator<FileEntry> mapper = file -> file.getDirectory().isEmpty()
                ? file.toBuilder().setDirectory(getLineage()).build()
                : file;
        ChunkTableEntry.Builder builder = part.toBuilder();
        if (part.hasRows()) {
            builder.setRows(FileParts.mapFiles(part.getRows(), mapper));
        }
        return part.hasOverlap() ? builder.setOverlap(FileParts.mapFiles(part.getOverlap(), mapper)) : builder;
    }

    /** Returns the first order-29 HEALPix index of each chunk. */
    public long[] listChunkStarts() {
        return IntStream.range(0, getChunkCount())
                .mapToObj(this::parseChunk)
                .mapToLong(chunk -> Healpix.getFirstIndex(chunk.getOrder(), chunk.getCell()))
                .toArray();
    }

    private ChunkEntry parseChunk(int chunkId) {
        try {
            return ChunkEntry.parseFrom(entry.getChunks(chunkId));
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "invalid manifest entry of chunk " + chunkId + ": " + e.getMessage(), e);
        }
    }

    /** Returns a table's part of a chunk; the default instance, whose counts are 0, if it has no rows there. */
    public ChunkTableEntry getChunkTable(ChunkEntry chunk, String table) {
        int tableIndex = getTableIndex(table);
        for (ChunkTableEntry part : chunk.getTablesList()) {
            if (part.getTable() == tableIndex) {
                return part;
            }
        }
        return ChunkTableEntry.getDefaultInstance();
    }

    public int getRowCount(int chunkId, String table) {
        return getChunkTable(getChunk(chunkId), table).getRows().getRowCount();
    }

    public int getUnitCount() {
        return entry.hasParent() ? entry.getParent().getUnitCount() : firstIndexUnits[entry.getTablesCount()];
    }

    /** Returns the unit that holds a key ({@link IdKeys}) of an index of a partitioned or child table. */
    public int getIndexUnit(TableIndex index, long key) {
        return getFirstIndexUnit(index) + IdKeys.getShard(key, getShardsPerIndex(index.table()));
    }

    public int getFirstIndexUnit(TableIndex index) {
        return firstIndexUnits[getTableIndex(index.table())] + index.number() * getShardsPerIndex(index.table());
    }

    public IndexChunks getIndexChunks(String table) {
        return indexChunksByTable.computeIfAbsent(table, _ -> new IndexChunks(getTableEntry(table)));
    }

    public int getShardsPerIndex(String table) {
        int tableIndex = getTableIndex(table);
        int shardCount = entry.getTables(tableIndex).getIndexShardsCount();
        if (shardCount == 0) {
            throw new IllegalArgumentException("table " + table + " has no index shards");
        }
        return shardCount / schema.tables().get(tableIndex).listIndexes().size();
    }

    /** An empty chunk has no files. */
    public List<StoredFile> getUnitFiles(int unit) {
        if (unit >= firstIndexUnits[entry.getTablesCount()]) {
            return List.of();
        }
        if (unit >= getChunkCount()) {
            return FileParts.listFiles(getIndexShard(unit)).stream()
                    .map(this::toStoredFile)
                    .toList();
        }
        return ChunkWriter.listFiles(getLineage(), getChunk(unit));
    }

    public long getUnitBytes(int unit) {
        return getUnitFiles(unit).stream().mapToLong(StoredFile::size).sum();
    }

    /** Returns the files that every worker stores. */
    public List<StoredFile> getReplicatedFiles() {
        return entry.getTablesList().stream()
                .filter(TableEntry::hasReplicatedFile)
                .flatMap(table ->
                        Stream.concat(Stream.of(table.getReplicatedFile()), table.getReplicatedIndexesList().stream()))
                .map(this::toStoredFile)
                .toList();
    }

    /** Returns the files of all units, and the replicated files. */
    public Stream<StoredFile> streamFiles() {
        return Stream.concat(
                IntStream.range(0, getUnitCount()).mapToObj(this::getUnitFiles).flatMap(List::stream),
                getReplicatedFiles().stream());
    }

    /** Returns whether the load of this release wrote the file with this {@link StoredFile#name}. */
    public boolean isOwnFile(String name) {
        return name.startsWith(getDirectory() + "/");
    }

    public StoredFile toStoredFile(FileEntry file) {

        return ReleaseFiles.toStoredFile(getLineage(), file);
    }

    public TableEntry getTableEntry(String table) {
        return entry.getTables(getTableIndex(table));
    }

    public FileEntry getIndexShard(int unit) {
        int table = 0;
        while (unit >= firstIndexUnits[table + 1]) {
            table++;
        }
        return entry.getTables(table).getIndexShards(unit - firstIndexUnits[table]);
    }

    private int getTableIndex(String table) {
        for (int index = 0; index < entry.getTablesCount(); index++) {
            if (entry.getTables(index).getName().equals(table)) {
                return index;
            }
        }
        throw new SkyshardException(ErrorCode.NOT_FOUND, "release " + getName() + " has no table " + table);
    }
}
