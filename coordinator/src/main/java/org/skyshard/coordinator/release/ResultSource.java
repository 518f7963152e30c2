package org.skyshard.coordinator.release;

import com.google.common.hash.Hasher;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.proto.CatalogOwner;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

/** The stored result of a job, which becomes a personal table or is appended to one. */
record ResultSource(
        LoadManifest manifest,
        CatalogOwner owner,
        PersonalCatalogs.Rows rows,
        @Nullable ParentRelease parent,
        @Nullable BaseRelease base,
        LoadOptions options)
        implements LoadSource {
    /** Has the name by which errors refer to the rows. */
    static final TableFile FILE = new TableFile(Path.of("result"), "the query's result");

    /** Two splits read the block at their boundary, so a split has many blocks. */
    private static final long MINIMUM_SPLIT_BYTES = 8 << 20;

    static FileLayout createLayout(List<ColumnSchema> columns) {
        return new FileLayout(columns, Set.of(), List.of());
    }

    @Override
    public String getRelease() {
        return manifest.release();
    }

    @Override
    public LoadOptions getOptions() {
        return options;
    }

    @Override
    public boolean isExternal() {
        return true;
    }

    @Override
    public CatalogOwner getOwner() {
        return owner;
    }

    @Override
    public @Nullable ParentRelease getParent() {
        return parent;
    }

    @Override
    public @Nullable BaseRelease getBase() {
        return base;
    }

    /** No name is used for two results. */
    @Override
    public void hashInputs(Hasher hasher) {
        hasher.putUnencodedChars(manifest.release());
    }

    @Override
    public WritePlan prepareRows(PhaseRunner runner, LoadSettings settings) {
        long splitBytes = Math.max(MINIMUM_SPLIT_BYTES, InputPlan.getUnitBytes((double) rows.byteCount(), settings));
        long splitRowCount = Math.ceilDiv(rows.rowCount(), 1 + rows.byteCount() / splitBytes);
        List<InputSplit> splits = new ArrayList<>();
        for (long firstRow = 0; firstRow < rows.rowCount(); firstRow += splitRowCount) {
            long rowCount = Math.min(splitRowCount, rows.rowCount() - firstRow);
            splits.add(InputSplit.newBuilder()
                    .setPath(FILE.path().toString())
                    .setName(FILE.name())
                    .setFirstRow(firstRow)
                    .setRowCount(rowCount)
                    .setResultRows(rows.blocks().selectRows(firstRow, rowCount))
                    .addAllResultColumnNames(ColumnNames.getNames(rows.columns()))
                    .build());
        }
        InspectedTable table = new InspectedTable(
                createLayout(rows.columns()),
                splits,
                InputPlan.estimateTextFileBytes(rows.columns(), rows.byteCount()));
        return new InputRouter(manifest, parent, base, options).routeRows(List.of(table), runner, settings);
    }
}
