package org.skyshard.worker.prefilter;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.task.RowConstraints;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.Fragment;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.RoutedInput;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.scan.ColumnCost;
import org.skyshard.storage.scan.FilterScan;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.storage.scan.SelectedRows;
import org.skyshard.storage.scan.SelectiveScans;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists a task's prefilters in the order in which they run: on the page directories, on the dictionaries of single columns,
 * and on columns. It estimates their costs, but not how many rows they reject.
 */
public final class PrefilterPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(PrefilterPlanner.class);

    /** A prefilter that costs more of what leaving the shared pass is worth leaves too little to gain. */
    private static final double MAXIMUM_COST_RATIO = 0.6;
    /** Some of a prefilter's conditions also run by themselves if that costs this much less. */
    private static final double MINIMUM_SUBSET_SAVING = 1.0 / 16;

    private static final int MAXIMUM_PREFILTER_COUNT = 6;
    /** With fewer distinct values, nearly every row group has all of them. */
    private static final int MINIMUM_DICTIONARY_SIZE = 16;
    /** The writer creates a dictionary only if its entries have this many rows each. */
    private static final int MINIMUM_ROWS_PER_ENTRY = 4;
    /** Each prefilter builds its own table for a join, from at most this share of the task's bytes. */
    private static final double MAXIMUM_JOINED_SHARE = 1.0 / 8;
    /** An earlier stage's rows are fetched again, and may all be retained. */
    private static final long MAXIMUM_INPUT_BYTES = 4 << 20;

    private static final Set<DataType> DICTIONARY_TYPES = Set.of(
            DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT, DataType.TIMESTAMP, DataType.REAL, DataType.DOUBLE);

    private record Candidate(FilterChain chain, BitSet columns, boolean readsDictionaries, double cost) {}

    private final RunningTask task;
    private final Stage stage;
    private final SelectiveScans scans;
    private final ScanDemand demand;
    private final ScanHistory history;
    private final double chunkBytes;
    private final List<FilterChain> chains;

    /** @param demand the stage's own */
    public PrefilterPlanner(RunningTask task, SelectiveScans scans, ScanDemand demand, ScanHistory history) {
        this.history = history;
        this.task = task;
        this.scans = scans;
        this.demand = demand;
        stage = task.getStage();
        chunkBytes = estimateChunkBytes(demand);
        chains = FilterChains.findChains(stage.getRoot(), this::isSmall).stream()
                .filter(chain -> !chain.optional
                        || (allowsSkippingRows(chain) && !chain.scan.getTable().equals(stage.getSliceTable())))
                .toList();
    }

    /** Returns the cost of reading the stage's columns in an average chunk. */
    public double getChunkBytes() {
        return chunkBytes;
    }

    /**
     * Prepares prefilters that together cost no more than leaving the shared pass is worth. The caller closes their fragments.
     *
     * @param exitValue that value, relative to reading the stage's columns alone
     * @param costLimit a further limit for each prefilter
     */
    public List<Prefilter> preparePrefilters(double exitValue, double costLimit) {
        double maximumCost = Math.min(costLimit, MAXIMUM_COST_RATIO * exitValue);
        List<Prefilter> prefilters = new ArrayList<>();
        double seekCost = scans.getSeekBytes() / chunkBytes;
        Prefilter.ScanFactory directoryScans = seekCost <= maximumCost ? planDirectoryScans() : null;
        PrefilterAccount directoryAccount =
                directoryScans == null ? null : history.openAccount(ScanHistory.PrefilterKey.DIRECTORIES);
        if (directoryScans != null && directoryAccount != null) {
            prefilters.add(new Prefilter(directoryScans, null, seekCost, directoryAccount));
        }
        double remainingCost = exitValue;
        for (Candidate candidate : listCandidates(maximumCost)) {
            remainingCost -= candidate.cost;
            if (remainingCost < 0 || prefilters.size() == MAXIMUM_PREFILTER_COUNT) {
                break;
            }
            PrefilterAccount account = history.openAccount(new ScanHistory.PrefilterKey(
                    chains.indexOf(candidate.chain), candidate.columns, candidate.readsDictionaries));
            if (account == null) {
                continue;
            }
            try {
                prefilters.add(prepareCandidate(candidate, account));
            } catch (SkyshardException e) {
                LOG.debug("a prefilter cannot be prepared", e);
            } catch (RuntimeException | Error e) {
                closeFragments(prefilters);
                throw e;
            }
        }
        history.finishPlanning();
        return prefilters;
    }

    public static void closeFragments(List<Prefilter> prefilters) {
        for (Prefilter prefilter : prefilters) {
            if (prefilter.fragment() != null) {
                prefilter.fragment().close();
            }
        }
    }

    /** Returns null if the task has no constraint, no located rows and no few routed positions. */
    private Prefilter.@Nullable ScanFactory planDirectoryScans() {
        List<RowConstraint> constraints = new ArrayList<>(demand.constraints());
        for (RoutedInput input : Stages.getRoutedInputs(stage)) {
            if (input.getRouting().hasCircle() && estimateInputBytes(input.getStage()) <= getInputByteLimit()) {
                try {
                    constraints.add(RowConstraints.readRoutedInput(input, task));
                } catch (SkyshardException e) {
                    LOG.debug("the routed positions cannot be read again", e);
                }
            }
        }
        Map<Integer, RowConstraint> locatedRows = new HashMap<>();
        task.getRequest()
                .getChunkRowsList()
                .forEach(rows -> locatedRows.put(
                        rows.getChunk(),
                        new RowConstraint.Rows(stage.getSliceTable(), Ints.toArray(rows.getRowsList()))));
        Set<String> rowFilteredTables = new HashSet<>();
        chains.stream()
                .filter(chain -> !chain.precedesCondition && allowsSkippingRows(chain))
                .forEach(chain -> rowFilteredTables.add(chain.scan.getTable()));
        return constraints.isEmpty() && locatedRows.isEmpty()
                ? null
                : (chunkId, _) -> scans.openDirectoryFilter(
                        chunkId,
                        Stream.concat(Stream.ofNullable(locatedRows.get(chunkId)), constraints.stream())
                                .toList(),
                        rowFilteredTables);
    }

    /** Returns the candidates that cost at most {@code maximumCost}, the cheapest first. */
    private List<Candidate> listCandidates(double maximumCost) {
        List<Candidate> candidates = new ArrayList<>();
        for (FilterChain chain : chains) {
            Set<BitSet> columnSets = new LinkedHashSet<>(chain.listConditionColumns());
            BitSet union = new BitSet();
            for (BitSet columns : columnSets) {
                union.or(columns);
                if (!chain.isTopN() && columns.cardinality() == 1 && hasDictionaries(chain, columns.nextSetBit(0))) {
                    candidates.add(new Candidate(chain, columns, true, scans.getSeekBytes() / chunkBytes));
                }
            }
            if (!union.isEmpty()) {
                columnSets.add(union);
            }
            columnSets.forEach(columns -> candidates.add(new Candidate(
                    chain, columns, false, estimateChunkBytes(createDemand(chain, columns)) / chunkBytes)));
        }
        candidates.removeIf(candidate -> candidate.cost > maximumCost);
        return candidates.stream()
                .filter(candidate -> candidates.stream().noneMatch(other -> replacesCandidate(other, candidate)))
                .sorted(Comparator.comparing((Candidate candidate) -> !candidate.readsDictionaries)
                        .thenComparingDouble(Candidate::cost))
                .toList();
    }

    /** Returns true if {@code stronger} has all conditions of {@code weaker} and more, and costs little more. */
    private static boolean replacesCandidate(Candidate stronger, Candidate weaker) {
        return !stronger.readsDictionaries
                && !weaker.readsDictionaries
                && (stronger.chain.equals(weaker.chain)
                        ? !stronger.columns.equals(weaker.columns)
                        : stronger.chain.isTopN())
                && weaker.columns.stream().allMatch(stronger.columns::get)
                && stronger.cost - weaker.cost < MINIMUM_SUBSET_SAVING;
    }

    private boolean hasDictionaries(FilterChain chain, int column) {
        TableSchema table = scans.manifest().getSchema().getTable(chain.scan.getTable());
        long distinctCount = table.statistics().get(column).distinctCount();
        return DICTIONARY_TYPES.contains(table.columns().get(column).type())
                && distinctCount >= MINIMUM_DICTIONARY_SIZE
                && distinctCount <= table.rowCount() / MINIMUM_ROWS_PER_ENTRY;
    }

    private Prefilter prepareCandidate(Candidate candidate, PrefilterAccount account) {
        String table = candidate.chain.scan.getTable();
        Stage.Builder filterStage = stage.toBuilder()
                .clearOutput()
                .clearRowLimit()
                .setRoot(candidate.chain.derivePlan(candidate.columns))
                .setSliceTable(candidate.readsDictionaries ? table : stage.getSliceTable());
        Fragment fragment = Fragments.compile(filterStage.build(), task);
        try {
            fragment.prepare();
        } catch (RuntimeException | Error e) {
            fragment.close();
            throw e;
        }
        ScanDemand filterDemand = createDemand(candidate.chain, candidate.columns);
        boolean skipsRows = allowsSkippingRows(candidate.chain);
        return new Prefilter(
                (chunkId, rows) -> {
                    FilterScan filter = candidate.readsDictionaries
                            ? scans.openDictionaryFilter(chunkId, table, candidate.columns.nextSetBit(0))
                            : scans.openColumnFilter(chunkId, table, filterDemand, rows);
                    if (candidate.chain.optional) {
                        return filter.mapRows(passed -> scans.manifest().getRowCount(chunkId, table) == 0
                                ? SelectedRows.ALL
                                : passed.includeAllParents(table));
                    }
                    return skipsRows ? filter : filter.mapRows(SelectedRows::includeAllChildren);
                },
                fragment,
                candidate.cost,
                account);
    }

    /** Another scan of the table may need the rows that the chain rejects, and skipping rows changes the row IDs. */
    private boolean allowsSkippingRows(FilterChain chain) {
        return !chain.scan.getRowId()
                && Stages.streamScans(stage)
                                .filter(scan -> scan.getTable().equals(chain.scan.getTable()))
                                .count()
                        == 1;
    }

    private ScanDemand createDemand(FilterChain chain, BitSet columns) {
        return new ScanDemand(Map.of(chain.scan.getTable(), columns), Map.of(), demand.constraints());
    }

    private double estimateChunkBytes(ScanDemand columns) {
        return scans.store().getColumnCosts(scans.manifest(), columns, task.getUnits()).stream()
                .mapToDouble(ColumnCost::getBytesPerChunk)
                .map(byteCount -> byteCount + Math.min(byteCount, scans.getSeekBytes()))
                .sum();
    }

    private boolean isSmall(PlanNode joinInput) {
        // Workers cache the columns of replicated tables, so a value costs about as much as a byte from the disk.
        long valueBytes = 0;
        long inputBytes = 0;
        for (PlanNode node : Stages.streamNodes(joinInput).toList()) {
            if (node.getScan().getSource() == Scan.Source.REPLICATED
                    && !node.getScan().hasKeyConstraint()) {
                valueBytes +=
                        (long) task.getTable(node.getScan().getTable()).getRowCount() * node.getOutputTypesCount();
            } else if (node.hasStageInput()) {
                inputBytes += estimateInputBytes(node.getStageInput().getStage());
            }
        }
        return inputBytes <= getInputByteLimit() && valueBytes <= getJoinedByteLimit();
    }

    private double getJoinedByteLimit() {
        return MAXIMUM_JOINED_SHARE * chunkBytes * history.getChunkCount();
    }

    private double getInputByteLimit() {
        return Math.min(MAXIMUM_INPUT_BYTES, getJoinedByteLimit());
    }

    private long estimateInputBytes(int stageId) {
        PartialList input = task.getRequest().getInputsOrThrow(stageId);
        return input.getPartialsList().stream().mapToLong(Partial::getByteCount).sum()
                / (input.getRouted() ? Math.max(1, task.getRequest().getStageTaskCount()) : 1);
    }
}
