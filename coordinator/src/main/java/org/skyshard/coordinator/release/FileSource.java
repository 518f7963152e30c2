package org.skyshard.coordinator.release;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.reader.HivePartitions;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.unit.InputSplits;
import org.skyshard.storage.proto.ColumnEntry;
import org.skyshard.storage.proto.TableEntry;

/** The files of a manifest. */
final class FileSource implements LoadSource {

    private final LoadManifest manifest;
    private final @Nullable ParentRelease parent;
    private final @Nullable BaseRelease base;
    private final LoadOptions options;
    private final BiFunction<Integer, TableFile, InputSplit> describeFile;
    private final InputWatchdog watchdog;
    private final List<InputSplit> files;

    FileSource(
            LoadManifest manifest,
            @Nullable ParentRelease parent,
            @Nullable BaseRelease base,
            LoadOptions options,
            BiFunction<Integer, TableFile, InputSplit> describeFile,
            InputWatchdog watchdog) {
        this.manifest = manifest;
        this.parent = parent;
        this.base = base;
        this.options = options;
        this.describeFile = describeFile;
        this.watchdog = watchdog;
        files = new ArrayList<>();
        IntStream.range(0, manifest.tables().size())
                .forEach(table -> files.addAll(
                        mapFiles(manifest.tables().get(table).files(), file -> describeFile.apply(table, file))));
    }

    private <T> List<InputSplit> mapFiles(List<T> inputs, Function<T, InputSplit> describeInput) {
        return watchdog.runAccess(
                "reading the attributes of the files of release " + manifest.release(),
                () -> inputs.parallelStream().map(describeInput).toList());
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
        return manifest.external();
    }

    @Override
    public @Nullable ParentRelease getParent() {
        return parent;
    }

    @Override
    public @Nullable BaseRelease getBase() {
        return base;
    }

    @Override
    public Map<String, String> getDefinitions() {
        return manifest.tables().stream()
                .collect(Collectors.toMap(table -> table.name().text(), LoadManifest.Table::definition));
    }

    @Override
    public void hashInputs(Hasher hasher) {
        hasher.putString(InputRouter.getParentHash(parent, base), StandardCharsets.UTF_8);
        hasher.putString(manifest + "[", StandardCharsets.UTF_8);
        for (int file = 0; file < files.size(); file++) {
            // A coordinator with its own copy of the files may resume the load.
            InputSplit identity =
                    files.get(file).toBuilder().clearChangedNanos().build();
            hasher.putString(identity + (file + 1 < files.size() ? ", " : "]"), StandardCharsets.UTF_8);
        }
    }

    @Override
    public @Nullable String findInputChangedAfter(Instant time) {
        return files.stream()
                .filter(file -> TimeUnit.NANOSECONDS.toMillis(file.getChangedNanos()) > time.toEpochMilli())
                .map(InputSplit::getName)
                .findFirst()
                .orElse(null);
    }

    @Override
    public Instant getLastInputChangeTime() {
        return Instant.EPOCH.plusNanos(
                files.stream().mapToLong(InputSplit::getChangedNanos).max().orElse(0));
    }

    @Override
    public @Nullable String refreshInputs() {
        List<InputSplit> refreshed = mapFiles(files, this::refreshChangeTime);
        String changedName = null;
        for (int file = 0; file < files.size(); file++) {
            if (!refreshed.get(file).equals(files.get(file))) {
                files.set(file, refreshed.get(file));
                changedName = refreshed.get(file).getName();
            }
        }
        return changedName;
    }

    /** Throws if the size or modification time differs. A worker would have failed on a file that was deleted before it had been read. */
    private InputSplit refreshChangeTime(InputSplit file) {
        InputSplit present;
        try {
            present = describeFile.apply(file.getTable(), InputSplits.getFile(file));
        } catch (SkyshardException e) {
            if (e.getCode() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return file;
        }
        InputSplits.checkUnchanged(file, present);
        return present;
    }

    @Override
    public WritePlan prepareRows(PhaseRunner runner, LoadSettings settings) {
        List<InspectedTable> inspectedTables = inspectFiles(runner, settings);
        return new InputRouter(manifest, parent, base, options).routeRows(inspectedTables, runner, settings);
    }

    private TableEntry getRetainedEntry(String table) {
        return base == null ? TableEntry.getDefaultInstance() : base.getRetainedEntry(table);
    }

    /** In the context of this phase, a table has only its partition columns, and {@code extends_base} if its files are appended. */
    private List<InspectedTable> inspectFiles(PhaseRunner runner, LoadSettings settings) {
        long unitBytes = InputPlan.getUnitBytes(
                (double) files.stream().mapToLong(InputSplit::getFileSize).sum(), settings);
        PhaseContext.Builder context = PhaseContext.newBuilder().setParentHash(base == null ? "" : base.getHash());
        List<InspectedTable> tables = new ArrayList<>();
        List<UnitRequest> units = new ArrayList<>();
        int firstFile = 0;
        for (LoadManifest.Table table : manifest.tables()) {
            List<String> baseColumns =
                    Lists.transform(getRetainedEntry(table.name().text()).getColumnsList(), ColumnEntry::getName);
            context.addTablesBuilder()
                    .setExtendsBase(table.mode() == LoadManifest.Mode.APPEND)
                    .setSchema(InputSplits.toEntry(HivePartitions.findColumns(table.files(), baseColumns)));
            tables.add(new InspectedTable(
                    files.subList(firstFile, firstFile + table.files().size()), unitBytes));
            units.addAll(tables.getLast().getUnits());
            firstFile += table.files().size();
        }
        runner.runPhase(
                Phase.INSPECT,
                context.build(),
                units,
                (unit, result) -> tables.get(units.get(unit).getTable()).addResult(unit, units.get(unit), result));
        if (base != null) {
            NullWordCheck check = new NullWordCheck(base, runner, context.build(), units);
            for (int table = 0; table < tables.size(); table++) {
                check.checkTable(
                        table, manifest.tables().get(table), tables.get(table).getLayouts());
            }
        }
        return tables;
    }
}
