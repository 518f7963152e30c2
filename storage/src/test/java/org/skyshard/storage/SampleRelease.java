package org.skyshard.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.DegreeMath;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.ChunkWriter;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.ManifestBuilder;
import org.skyshard.storage.release.ReleaseFiles;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;

/** A small release with clusters at the poles and at ra = 0, displaced children, orphans and empty chunks. */
public final class SampleRelease {
    static final int ORDER = 2;
    static final int SHARD_COUNT = 3;
    static final SkyPosition[] CLUSTERS = {
        new SkyPosition(0, 90), new SkyPosition(0, -90), new SkyPosition(0, 0), new SkyPosition(200, 33)
    };

    /** A row of either table; {@code parentRow} is ORPHANS for an orphan, and a NULL coordinate is NaN. */
    record Row(Object id, double ra, double dec, int zone, int chunkId, int parentRow) {
        long getKey() {
            return id instanceof String text ? IdKeys.getKey(text) : IdKeys.getKey(((Number) id).longValue());
        }

        List<Object> toValues() {
            return Arrays.asList(id, ra, dec, zone);
        }
    }

    final List<Row> parents = new ArrayList<>();
    final List<Row> children = new ArrayList<>();
    public final ReleaseManifest manifest;

    private final Random random = new Random(7);
    private final DataType idType;
    private final List<DataType> types;
    private int nextId;

    public SampleRelease(Path root, DataType idType) {
        this.idType = idType;
        types = List.of(idType, DataType.DOUBLE, DataType.DOUBLE, DataType.INTEGER);
        List<TableSchema> tables = List.of(
                createSchema("star", TableKind.PARTITIONED, ""),
                createSchema("epoch", TableKind.CHILD, "star"),
                createSchema("field", TableKind.REPLICATED, ""));
        ManifestBuilder builder = new ManifestBuilder("dr1", "releases/a", 0.01, 3, tables);
        List<SkyPosition> positions = generatePositions();
        for (int chunk = 0; chunk < Healpix.getCellCount(ORDER); chunk++) {
            builder.addChunk(
                    writeChunk(new ChunkWriter(root, "releases/a", tables, chunk, ORDER, chunk), chunk, positions));
        }
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            builder.addIndexShard("star", shard, writeShard(root, shard));
        }
        builder.addReplicatedTable(
                "field", ReleaseFiles.writeReplicatedTable(root, "releases/a", tables.get(2), toSource(parents)));
        manifest = builder.build();
    }

    private TableSchema createSchema(String name, TableKind kind, String parent) {
        List<ColumnSchema> columns = List.of(
                new ColumnSchema("id", idType),
                new ColumnSchema("ra", DataType.DOUBLE, "deg", "pos.eq.ra", "Right ascension"),
                new ColumnSchema("dec", DataType.DOUBLE),
                new ColumnSchema("zone", DataType.INTEGER));
        return new TableSchema(name, kind, "", columns, 0, 1, 2, parent, 0, List.of());
    }

    private List<SkyPosition> generatePositions() {
        List<SkyPosition> positions = new ArrayList<>();
        for (int index = 0; index < 12_000; index++) {
            positions.add(
                    index % 24 == 0
                            ? new SkyPosition(random.nextDouble(360), random.nextDouble(-90, 90))
                            : scatter(CLUSTERS[index % CLUSTERS.length], 0.5));
        }
        positions.sort(Comparator.comparingLong(each -> Healpix.getIndex(Healpix.MAX_ORDER, each.ra(), each.dec())));
        return positions;
    }

    private SkyPosition scatter(SkyPosition center, double sigma) {
        double dec = center.dec() + random.nextGaussian() * sigma;
        double ra =
                Math.abs(center.dec()) > 89.9 ? random.nextDouble(360) : center.ra() + random.nextGaussian() * sigma;
        return new SkyPosition(
                DegreeMath.normalizeLongitude(ra), Math.abs(dec) > 90 ? Math.copySign(180, dec) - dec : dec);
    }

    private Object createId() {
        nextId++;
        return switch (idType) {
            case VARCHAR -> "J" + nextId;
            case INTEGER -> Integer.valueOf(nextId - 5000);
            default -> Long.valueOf((1L << 60) + nextId);
        };
    }

    private ChunkEntry writeChunk(ChunkWriter writer, int chunk, List<SkyPosition> positions) {
        List<Row> chunkParents = new ArrayList<>();
        List<Row> chunkChildren = new ArrayList<>();
        List<Integer> offsets = new ArrayList<>(List.of(0));
        for (SkyPosition position : positions) {
            if (Healpix.getIndex(ORDER, position.ra(), position.dec()) == chunk) {
                int zone = (int) (position.dec() * 100);
                Row parent = new Row(createId(), position.ra(), position.dec(), zone, chunk, chunkParents.size());
                chunkParents.add(parent);
                for (int count = chunk % 7 == 0 ? 0 : random.nextInt(8); count > 0; count--) {
                    SkyPosition at = scatter(position, chunk % 5 == 0 ? 2 : 0.001);
                    double ra = random.nextInt(50) == 0 ? Double.NaN : at.ra();
                    double dec = random.nextInt(50) == 0 ? Double.NaN : at.dec();
                    chunkChildren.add(new Row(parent.id, ra, dec, zone, chunk, parent.parentRow));
                }
                offsets.add(chunkChildren.size());
            }
        }
        if (chunk % 11 == 0) {
            SkyPosition at = scatter(Healpix.getCenter(ORDER, chunk), 20);
            chunkChildren.add(new Row(createId(), at.ra(), at.dec(), 77, chunk, RowLocation.ORPHANS));
        }
        writer.writeTable("star", toSource(chunkParents));
        writer.writeOverlap("star", toSource(chunkParents.stream().limit(2).toList()));
        writer.writeChildren(
                "epoch", offsets.stream().mapToInt(Integer::intValue).toArray(), toSource(chunkChildren));
        parents.addAll(chunkParents);
        children.addAll(chunkChildren);
        return writer.finish();
    }

    List<Row> getIndexedRows() {
        List<Row> rows = new ArrayList<>(parents);
        children.stream().filter(row -> row.parentRow == RowLocation.ORPHANS).forEach(rows::add);
        return rows;
    }

    private FileEntry writeShard(Path root, int shard) {
        List<Row> rows = getIndexedRows().stream()
                .filter(row -> IdKeys.getShard(row.getKey(), SHARD_COUNT) == shard)
                .sorted(Comparator.comparingLong(Row::getKey))
                .toList();
        return ReleaseFiles.writeIndexShard(
                root,
                "releases/a",
                "star",
                shard,
                rows.stream().mapToLong(Row::getKey).toArray(),
                rows.stream().mapToInt(Row::chunkId).toArray(),
                rows.stream().mapToInt(Row::parentRow).toArray(),
                rows.size());
    }

    private BatchSource toSource(List<Row> rows) {
        return BatchSource.of(
                List.of(Batches.fromRows(types, rows.stream().map(Row::toValues).toList())));
    }
}
