# Size thresholds

## Problem
WRONG40 lost the rows of an index key with over 4,096 entries in a chunk. Tens of thousands of generated queries had passed, because no
generated catalog had such a key. The product has about 200 constants that select a path in lookups, routing, pruning, aggregation and joins.

## Options
| Option | Result |
| --- | --- |
| Larger, skewed catalogs | Not tried. Some thresholds are 256 MiB or millions of rows, and the reference has 5 s for a query. |
| A setting for each constant | Not tried. It changes about 100 classes of the product for a test, and does not show that a run reached both sides. |
| Rewriting class files | The compiler inlines constants, so a threshold of 4,096 cannot be told from any other 4,096. |
| Compiling the affected sources again in the test | Chosen. The product is unchanged. |

`ThresholdBuild` replaces the initializers that `thresholds.txt` lists, and wraps each comparison, minimum or maximum that uses one in a probe.
The classes precede the product's on the class path of a child process, and so of every node that it starts. A constant counts as crossed if one
of its comparisons had both outcomes. A renamed constant fails the test; a new one must be added to the list by hand.

Where the code compares a variable that holds the constant, the list names that variable. Two constants that share one, such as
`RadixAggregation`'s two sizes, are then not distinguished, unless the list gives a probe for each.

## What was wrong at first
- With four entries for each chunk and four locations for each lookup, nearly every lookup had a marker or became a scan, and none reached
  `LookupRunner.removeGaps`, the site of WRONG40. The probes showed that. Lowering is not enough: the values must leave both sides frequent.
- The general generator rarely ranks within groups or lists many IDs. `ThresholdQueryGenerator` adds those forms.
- With a worker killed every 3 s on a loaded machine, queries of 15 stages restarted for minutes. The lowered cluster has no kills.

## Does it find bugs?
| Planted bug | Wrong answers with the default seed |
| --- | --- |
| WRONG40 again: slices are cut although an entry is a marker | 2 of the 200 key queries on the cluster |
| `BatchSplitter` takes each part from the start of the batch | 1 of the first 254 queries in process |

Runs with new seeds and lowered thresholds found no wrong answer in over 54,000 queries in process (seeds 100 to 105, and four each from 200, 213 and 226),
7,840 on clusters (302, 303, 315 and 316), and three chains of appends.

## The last 45 constants
At first, 33 constants were crossed only by some seeds, and 12 by none. The causes were:

| Cause | Change |
| --- | --- |
| Another class compares the value, as for the slice sizes. | The list can insert a probe statement in any class. |
| Only one shape of query reaches the path. | `PathQueryGenerator` has those shapes, and shares the passes of neighbor joins. |
| One lowered constant disabled the path of another. With 100 rows as the limit of a dimension, no broadcast join used an array, whose length is a multiple of 4,096. | The alignment and the packed sums' blocks are lowered too. |
| The path needs appended files, or a slow disk. | Some rounds append detections, and half of the lookups take the disk to be slow. |

The new rounds found no wrong answer. The test took 131 to 156 s at load averages of 30 to 60, against 124 s before at about 10.

## Markers
| Marker | Why it is no ordinary value | Test |
| --- | --- | --- |
| `RowLocation.ORPHANS`, `ALL_ROWS` and orphan blocks | They are negative, and `isMarker` tests that. | The table below, and `IdColumnsTest` at the real sizes |
| `NO_ROW`, `NO_ROUTE`, `NO_RUN`, `ABSENT`, `COLLIDED`, `UNTRANSLATED`, `NULL_CODE`, `OBSOLETE`, `OUT_OF_RANGE` | They are negative, and stand among indexes. | Every fuzzer run |
| `KeyEncoder.NULL_INTEGER`, `FrameExtrema.NULL_KEY`, `KeyHistogram.NO_PAGE`, `KeyHashes.NULL_WORD`, `DecodeKernels.NULL_INT` and `NULL_LONG` | A column can hold these bits. | `FuzzCatalog.MARKERS` stores them in indexed columns beside NULL, which queries filter, group, join, sort and frame. |

## Thresholds
The workloads are those of `ThresholdFuzzTest`, which asserts both sides with its default seed. `CodeCellsTest` asserts those of the one constant that it does not cross.
The last column names a unit test that crosses the real value, from one instrumented run of 40 test classes of the executor, storage and planner.
Those crossed 86 of the 194 that were listed then; `ArrayBatchSplitter` came later, and was checked with the default seed.

The list omits limits that refuse a query, sizes of vector lanes and of file encodings, and constants that only order work.

| Constant | Value | In the test | Workload | At the real value |
| --- | --- | --- | --- | --- |
| **Aggregation** | | | | |
| `BatchSplitter.MAXIMUM_PART_BYTES` | `4 << 20` | 64 | in-process |  |
| `CodeCells.INITIAL_CODE_COUNT` | `4096` | 0 | none | `CodeCellsTest` |
| `GroupAssigner.MINIMUM_SORTED_GROUP_SIZE` | `16` | 4 | in-process | `AggregateOperatorsTest` |
| `GroupAssigner.MINIMUM_PACKED_GROUP_SIZE` | `32` | 4 | in-process | `LargeBatchSumsTest` |
| `GroupAssigner.MINIMUM_PACKED_ROW_COUNT` | `128` | 16 | in-process | `AggregateOperatorsTest` |
| `GroupAssigner.MINIMUM_RUN_LENGTH` | `8` |  | in-process | `AggregateOperatorsTest` |
| `GroupStates.TARGET_BATCH_BYTES` | `1 << 20` | 2048 | in-process |  |
| `HashAggregation.MINIMUM_QUEUED_ARRAY_BYTES` | `1 << 20` | 4096 | in-process |  |
| `PartialAggregateOperator.MAXIMUM_BYTES` | `48 << 20` | 30_000 | in-process |  |
| `PartialAggregateOperator.EXTENDED_BYTES` | `256 << 20` | 120_000 | in-process |  |
| `PartialAggregateOperator.VALUE_LIST_BYTES` | `4 << 20` | 8192 | in-process |  |
| `PartialAggregateOperator.MAXIMUM_SAMPLE_GROUP_COUNT` | `1 << 15` | 32 | in-process |  |
| `PartialAggregateOperator.MINIMUM_ROWS_PER_GROUP` | `4` |  | in-process | `GeometryColumnTest` |
| `PartialAggregateOperator.SUFFICIENT_ROWS_PER_GROUP` | `16` |  | in-process | `GeometryColumnTest` |
| `RadixAggregation.CACHE_BYTES` | `2 << 20` | 4096 | in-process |  |
| `RadixAggregation.STATE_TABLE_BYTES` | `32 << 20` | 8192 | in-process |  |
| `RadixAggregation.MINIMUM_GROUP_COUNT` | `4 * PARTITION_COUNT` | 64 | in-process | `AggregateOperatorsTest` |
| `ClusterAligner.MINIMUM_DIRECT_ROW_COUNT` | `128` | 16 | in-process | `AggregateOperatorsTest` |
| `ClusterDivider.MAXIMUM_RETAINED_SUBKEY_COUNT` | `1 << 12` | 8 | in-process | `SharedScanTest` |
| `ClusteredOperator.MINIMUM_ROW_LIMIT` | `3 * Batch.TARGET_ROW_COUNT` | 100 | in-process | `AggregateOperatorsTest` |
| `ClusteredOperator.MAXIMUM_ROW_LIMIT` | `1 << 16` | 400 | in-process | `AggregateOperatorsTest` |
| `ClusteredOperator.MAXIMUM_BUFFER_BYTES` | `8 << 20` | 16_384 | cluster |  |
| `ClusteredResultBatch.MAXIMUM_SUBSET_FRACTION` | `0.15` |  | in-process | `AggregateOperatorsTest` |
| `CodeBitmaps.MAXIMUM_CODE_COUNT` | `12` | 6 | in-process |  |
| `CodeBitmaps.MINIMUM_ROW_COUNT` | `128` | 16 | in-process | `AggregateOperatorsTest` |
| `PendingGroups.CAPACITY` | `512` | 16 | in-process | `AggregateOperatorsTest` |
| `PendingGroups.MAXIMUM_KEY_BYTES` | `64 << 10` | 128 | in-process |  |
| `RunDeduplicator.MAXIMUM_RETAINED_BYTES` | `2 << 20` | 2048 | in-process |  |
| `InputRows.MINIMUM_ROWS_PER_WORD` | `16` |  | in-process |  |
| `InputRows.MINIMUM_DENSE_FRACTION` | `0.6` |  | in-process | `AggregateOperatorsTest` |
| `LeadingRows.MAXIMUM_RANK` | `128` | 16 | in-process |  |
| `OrderedBytes.MAXIMUM_COPIED_BYTES` | `64` | 4 | in-process |  |
| `SegmentPartitioner.MAXIMUM_RUN_COUNT` | `16` |  | in-process | `AggregateOperatorsTest` |
| `SegmentPartitioner.MAXIMUM_DEPTH` | `40` | 2 | in-process | `SegmentSorterTest` |
| `SegmentSorter.RANKED_LENGTH` | `40 * ValueKernels.NARROW_LANES` |  | in-process | `AggregateOperatorsTest` |
| `SegmentSorter.INSERTION_SORT_LENGTH` | `6` |  | in-process | `AggregateOperatorsTest` |
| `KeySelector.RANKED_LENGTH` | `PrefixKernels.PASS_LENGTH` |  | in-process | `AggregateOperatorsTest` |
| `MedianDeviation.MAXIMUM_SORTED_COUNT` | `16` |  | in-process | `AggregateOperatorsTest` |
| `SampleSorter.MAXIMUM_COMPARED_ROW_COUNT` | `24` |  | in-process | `AggregateOperatorsTest` |
| `GroupedKeys.MAXIMUM_BLOCK_LENGTH` | `1 << 15` | 128 | in-process | `AggregateOperatorsTest` |
| `Grouping.LONG_RUN_LENGTH` | `80` | 16 | in-process | `AggregateOperatorsTest` |
| `Grouping.SHORT_RUN_LENGTH` | `4` |  | in-process | `AggregateOperatorsTest` |
| `HistogramAccumulator.MINIMUM_MEAN_RUN_LENGTH` | `32` | 4 | in-process | `AggregateOperatorsTest` |
| `PackedSums.SEGMENT_LENGTH` | `4096` | 128 | in-process | `BatchSizeIndependenceTest` |
| `PackedSums.BLOCK_LENGTH` | `1024` | 64 | in-process |  |
| `PackedSums.TOLERATED_OUTLIER_COUNT` | `1 << 15` | 16 | in-process | `LargeBatchSumsTest` |
| `PercentileAccumulator.MAXIMUM_SORTED_GROUP_SIZE` | `20` |  | in-process | `AggregateOperatorsTest` |
| `PercentileAccumulator.MAXIMUM_SORTED_KEY_COUNT` | `1 << 16` | 256 | in-process | `WindowOperatorsTest` |
| `RealPercentiles.RANKED_LENGTH` | `2 * NARROW_LANES` |  | in-process | `AggregateOperatorsTest` |
| `ResultSlices.SLICE_STATE_BYTES` | `512 << 10` | 1024 | in-process | `AggregateOperatorsTest` |
| `ResultSlices.MINIMUM_SLICE_GROUP_COUNT` | `64` | 8 | in-process |  |
| `ScaledPieceAdder.MAXIMUM_RESIDUAL_COUNT` | `16` | 2 | in-process | `BatchSizeIndependenceTest` |
| `CellBatch.MAXIMUM_CELLS_PER_ROW` | `2` | 1 | in-process |  |
| **Hash tables** | | | | |
| `CachedGroupTable.CACHE_CREATION_ROW_COUNT` | `1024` | 16 | in-process | `AggregateOperatorsTest` |
| `CachedGroupTable.FIRST_SAMPLE_ROW_COUNT` | `256` | 16 | in-process | `AggregateOperatorsTest` |
| `DenseGroupCache.MAXIMUM_CELL_COUNT` | `1 << 22` | 1024 | in-process |  |
| `DenseGroupCache.MINIMUM_CELL_LIMIT` | `1 << 12` | 64 | in-process | `AggregateOperatorsTest` |
| `DenseGroupCache.MAXIMUM_SPARSE_CELL_COUNT` | `1 << 16` | 256 | in-process | `WindowOperatorsTest` |
| `DenseGroupCache.MAXIMUM_DICTIONARY_SIZE` | `256` | 6 | in-process |  |
| `GroupTable.SPARSE_SLOT_COUNT` | `1 << 17` | 64 | in-process | `LargeAggregationTest` |
| `GroupTable.LARGE_SLOT_COUNT` | `1 << 26` | 512 | in-process |  |
| `GroupTable.COLLIDED` | `-2` |  | in-process | `GroupTableTest` |
| `KeyGrid.MAXIMUM_SORTED_COUNT` | `2048` | 16 | in-process |  |
| `FrequentKeys.MAXIMUM_COUNT` | `32` |  | in-process | `LargeAggregationTest` |
| **Windows and sorts** | | | | |
| `RangeAggregator.COPIED_ROW_LIMIT` | `1 << 16` | 16 | in-process | `WindowOperatorsTest` |
| `RangeAggregator.MAXIMUM_ADDITIVE_WIDTH` | `256` | 8 | in-process | `WideWindowTest` |
| `RangeAggregator.MAXIMUM_SCANNED_WIDTH` | `96` | 4 | in-process | `WideWindowTest` |
| `RangeAggregator.MAXIMUM_COPIED_WIDTH` | `32` | 3 | cluster | `WindowOperatorsTest` |
| `RangeAggregator.MAXIMUM_UNMEASURED_GROUP_COUNT` | `1024` | 16 | in-process | `WindowOperatorsTest` |
| `RangeAggregator.UNRESERVED_SUM_BYTES` | `4 << 20` | 4096 | in-process | `WindowOperatorsTest` |
| `SortingWindowOperator.MINIMUM_ROW_LIMIT` | `3 * Batch.TARGET_ROW_COUNT` | 96 | in-process | `AggregateOperatorsTest` |
| `SortingWindowOperator.MAXIMUM_ROW_LIMIT` | `1 << 17` | 240 | in-process | `AggregateOperatorsTest` |
| `SpilledRanks.VALUE_BLOCK_ROW_COUNT` | `256` | 4 | in-process | `WindowOperatorsTest` |
| `ExternalSorter.MAXIMUM_NARROW_COLUMN_COUNT` | `256` | 4 | in-process | `WideWindowTest` |
| `ExternalSorter.MAXIMUM_SMALL_BUFFER_BYTES` | `16 << 20` | 8192 | in-process | `WideWindowTest` |
| `ExternalSorter.MAXIMUM_RUN_BYTES` | `256 << 20` | 30_000 | in-process |  |
| `ExternalSorter.MAXIMUM_MERGE_WIDTH` | `128` | 3 | in-process |  |
| `ExternalSorter.MINIMUM_TRUNCATED_ROW_COUNT` | `64` | 4 | in-process | `SortOperatorTest` |
| `RankFilterOperator.MAXIMUM_BYTES` | `256 << 20` | 16_384 | in-process |  |
| `RowSorter.INSERTION_SORT_ROW_COUNT` | `32` |  | in-process | `AggregateOperatorsTest` |
| `RowSorter.MAXIMUM_PREFIX_BYTES` | `64` | 14 | in-process | `SortOperatorTest` |
| `RunMerger.MAXIMUM_BLOCK_BYTES` | `8 << 20` | 2048 | in-process |  |
| `SharedTopNBound.MAXIMUM_ROW_LIMIT` | `1 << 18` | 8 | in-process |  |
| `SharedTopNBound.MAXIMUM_PARTITION_PASS_COUNT` | `12` | 2 | in-process | `SharedTopNBoundTest` |
| `SortedBatchSource.TARGET_BATCH_BYTES` | `256 << 10` | 2048 | in-process | `AggregateOperatorsTest` |
| **Joins** | | | | |
| `BroadcastLookups.MAXIMUM_MARKED_ROW_COUNT` | `1 << 17` | 28 | in-process |  |
| `BroadcastLookups.RANGE_ALIGNMENT` | `4096` | 4 | in-process |  |
| `DimensionTable.MAXIMUM_ROW_COUNT` | `1 << 22` | 100 | in-process |  |
| `ScanKeys.MAXIMUM_KEY_BYTES` | `4 << 20` | 1024 | in-process |  |
| `ScanRegions.MAXIMUM_CIRCLE_COUNT` | `100_000` | 3 | cluster |  |
| `TableRowBatch.MINIMUM_MEAN_RUN_LENGTH` | `24` | 3 | in-process | `SharedScanTest` |
| `TableRowBatch.MINIMUM_CODED_ROW_COUNT` | `512` | 16 | in-process | `SharedScanTest` |
| `TableRowBatch.MAXIMUM_ENTRY_COUNT` | `1 << 15` | 16 | cluster |  |
| `UniqueKeyIndex.MAXIMUM_ARRAY_FACTOR` | `4` |  | cluster | `SharedScanTest` |
| `ViewPlan.MAXIMUM_BROADCAST_BYTES` | `64 << 20` | 4096 | in-process |  |
| `ChunkRelation.BLOCK_ROW_COUNT` | `Batch.TARGET_ROW_COUNT` | 32 | in-process |  |
| `JoinBuild.MAXIMUM_REUSED_BYTES` | `4 << 20` | 4096 | in-process | `HashJoinTest` |
| `JoinDefinition.MAXIMUM_STAGE_VALUE_COUNT` | `1 << 22` | 1024 | in-process |  |
| `NeighborFinder.MAXIMUM_SHARED_PAIRS_PER_ROW` | `8` | 2 | in-process |  |
| `BatchCandidates.MAXIMUM_PAIRS_PER_ROW` | `16` | 1 | in-process | `NeighborJoinTest` |
| `NeighborIndex.MAXIMUM_CROWDING` | `16` | 4 | in-process | `NeighborJoinTest` |
| `NeighborIndex.MAXIMUM_RADIUS_IN_CELLS` | `16` |  | in-process | `NeighborJoinTest` |
| `PositionGrid.MAXIMUM_PLANAR_DEGREES` | `0.25` |  | in-process | `NeighborJoinTest` |
| `PositionGrid.POLAR_DEGREES` | `88` |  | in-process | `NeighborJoinTest` |
| `PartitionBuffer.MAXIMUM_BYTES` | `8 << 20` | 8192 | in-process |  |
| `PartitionStore.MAXIMUM_BLOCK_BYTES` | `1 << 20` | 4096 | in-process | `AggregateOperatorsTest` |
| `PartitionStore.MAXIMUM_BLOCK_ROW_COUNT` | `28_000` | 50 | in-process | `LargeAggregationTest` |
| **Routing and exchanges** | | | | |
| `OutputPartitioner.DIRECT_ROW_COUNT` | `Batch.TARGET_ROW_COUNT / 4` | 16 | in-process | `SharedScanTest` |
| `OutputPartitioner.MAXIMUM_ROW_COUNT` | `4 * Batch.TARGET_ROW_COUNT` | 100 | in-process | `OutputPartitionerTest` |
| `OutputPartitioner.MAXIMUM_PENDING_BYTES` | `8 << 20` | 2048 | in-process |  |
| `RoutingOperator.MAXIMUM_BLOCK_BYTES` | `64 << 20` | 2048 | in-process |  |
| `RoutingOperator.MAXIMUM_ROUTE_COUNT` | `1 << 21` | 16 | in-process |  |
| `RoutingOperator.CIRCLES_PER_STEP` | `256` | 4 | in-process |  |
| **Expressions in scans** | | | | |
| `RowIndexKernels.MINIMUM_ROW_COUNT` | `256` |  | in-process | `AggregateOperatorsTest` |
| `ValueRuns.MINIMUM_MEAN_LENGTH` | `8` |  | in-process | `AggregateOperatorsTest` |
| `SelectedRanges.MINIMUM_MEAN_LENGTH` | `40` | 4 | in-process | `AggregateOperatorsTest` |
| `AdaptiveView.MINIMUM_ROW_COUNT` | `256` | 16 | in-process | `SharedScanTest` |
| `Coalescer.MAXIMUM_COLUMN_COUNT` | `10` | 3 | in-process |  |
| `Coalescer.MINIMUM_VIEW_COUNT` | `4` | 2 | in-process | `SharedScanTest` |
| `CoalescingView.CAPACITY` | `8192` | 64 | in-process |  |
| `ArrayBatchSplitter.MAXIMUM_PART_BYTES` | `1 << 20` | 256 | in-process |  |
| `InLists.MINIMUM_CACHED_SIZE` | `256` | 10 | in-process | `SharedScanTest` |
| `InLists.MAXIMUM_COMPARISON_COUNT` | `8` | 2 | in-process | `SharedScanTest` |
| `MembershipKernels.MAXIMUM_BITMAP_SIZE` | `1 << 21` | 16 | in-process | `SharedScanTest` |
| `DistinctRowKernel.MINIMUM_MEAN_VALUE_BYTES` | `256` | 4 | in-process | `GeometryColumnTest` |
| `PrecomputedColumns.MAXIMUM_VALUE_COUNT` | `1 << 21` | 100 | in-process |  |
| `ReleaseSchedule.FUSION_ROW_COUNT` | `1 << 16` | 64 | in-process | `ArithmeticFusionTest` |
| **Planning** | | | | |
| `ConstraintExtractor.MAXIMUM_JOINED_CELLS` | `100_000` | 8 | in-process |  |
| `GroupingPlanner.MAXIMUM_RANKED_ROWS` | `5_000` | 3 | in-process |  |
| `GroupingPlanner.MINIMUM_GROUPS_PER_PARTITION` | `4096` | 16 | in-process |  |
| `IndexKeys.MAXIMUM_COMBINATION_COUNT` | `10_000` | 4 | in-process |  |
| `JoinRouting.MAXIMUM_COMPUTED_ROWS` | `10_000` | 100 | in-process | `GeometryColumnTest` |
| `JoinRouting.MAXIMUM_ADDED_COPIES` | `2_000_000` | 200 | in-process | `GeometryColumnTest` |
| `JoinRouting.MAXIMUM_KEY_ROWS` | `200_000` | 25 | in-process |  |
| `JoinInputs.MINIMUM_INDEXED_GROUP_ROWS` | `8` |  | in-process | `FrequentKeyRoutingTest` |
| `JoinInputs.MINIMUM_SPLIT_RADIUS_DEGREES` | `0.01` |  | cluster |  |
| `JoinPlanner.MAXIMUM_CELL_RADIUS_DEGREES` | `20` | 2 | in-process | `GeometryColumnTest` |
| `JoinPlanner.MAXIMUM_UNIFORM_RADIUS_DEGREES` | `0.5` |  | in-process |  |
| `LocalJoins.MAXIMUM_SWAPPED_JOIN_COUNT` | `16` | 0 | in-process |  |
| `RangeOverlaps.MAXIMUM_OFFSET` | `10_000` | 2 | in-process |  |
| `RangeOverlaps.MAXIMUM_EDGE_ROW_COUNT` | `200_000` | 20 | in-process |  |
| `RangeWindowPlanner.MINIMUM_ROW_COUNT` | `500_000` |  | in-process |  |
| `RangeWindowPlanner.MINIMUM_SPLIT_ROW_COUNT` | `10_000_000` |  | in-process |  |
| `ReplicatedFootprints.MINIMUM_JOINED_ROW_COUNT` | `20_000` |  | in-process | `GeometryColumnTest` |
| `ReplicatedFootprints.MAXIMUM_BROADCAST_ROW_COUNT` | `500_000` |  | in-process |  |
| `ReplicatedFootprints.MAXIMUM_POSITION_COUNT` | `100_000` | 40 | in-process |  |
| `ReplicatedLookups.MINIMUM_JOINED_ROW_COUNT` | `50_000` |  | in-process |  |
| `ReplicatedLookups.MAXIMUM_CACHED_BYTES` | `32 << 20` |  | in-process |  |
| `ReplicatedLookups.MAXIMUM_KEY_COUNT` | `100_000` | 25 | in-process |  |
| `StageGraph.MAXIMUM_UNGROUPED_PARTITIONS` | `256` | 60_000 | cluster |  |
| `DimensionGrouping.MINIMUM_ROWS_PER_DIMENSION_ROW` | `60` | 100_000 | in-process |  |
| `DimensionGrouping.MINIMUM_ENCODED_ROWS_PER_DIMENSION_ROW` | `1_000` | 200_000 | in-process |  |
| `DimensionGrouping.ENCODED_ROWS_PER_PARENT` | `500` | 20 | in-process |  |
| `JoinOrdering.MAXIMUM_RELATIONS` | `16` | 3 | in-process |  |
| `JoinReduction.MAXIMUM_FRACTION` | `0.25` |  | in-process | `GeometryColumnTest` |
| `JoinReduction.MAXIMUM_OPERATOR_COUNT` | `400` | 6 | in-process |  |
| `DisjunctiveJoins.MAXIMUM_OPERATOR_COUNT` | `200` | 8 | in-process |  |
| `Decorrelator.MAXIMUM_REPEATED_OPERATORS` | `24` | 3 | in-process |  |
| `LimitPushdown.MAXIMUM_ROWS` | `1_000_000` | 8 | in-process |  |
| `NearestPairs.MAXIMUM_MATCH_COUNT` | `10_000` | 2 | in-process |  |
| `NearestPairs.MAXIMUM_KEY_COUNT` | `100` | 10 | in-process |  |
| `WindowAggregation.MINIMUM_ROW_COUNT` | `200_000` |  | in-process |  |
| `WindowAggregation.MINIMUM_ROWS_PER_PARTITION` | `16` | 4 | in-process |  |
| **Indexes, lookups and pruning** | | | | |
| `IndexCompactor.MAXIMUM_ENTRIES_PER_CHUNK` | `4096` | 4 | cluster |  |
| `IndexCompactor.MAXIMUM_ENTRIES_PER_KEY` | `65_536` | 16 | cluster |  |
| `RowLocation.ORPHAN_BLOCK_ROW_COUNT` | `1024` | 4 | cluster |  |
| `RowLocation.ORPHANS` | `-1` |  | cluster |  |
| `RowLocation.ALL_ROWS` | `Integer.MIN_VALUE` |  | cluster |  |
| `IdLocator.MAXIMUM_LOCATION_COUNT` | `100_000` | 30 | cluster |  |
| `LocatedRows.MAXIMUM_LOOKUP_LOCATION_COUNT` | `10_000` | 16 | cluster |  |
| `ChunkSelector.MAXIMUM_ROWS_PER_TARGET` | `1000` | 10 | cluster |  |
| `ChunkSelector.MAXIMUM_INSPECTED_CHUNK_COUNT` | `256` | 4 | cluster |  |
| `StageChunks.MAXIMUM_LOOKUP_CHUNK_COUNT` | `2000` | 8 | cluster |  |
| `QueryClassifier.MAXIMUM_ROW_COUNT` | `5_000_000` | 1000 | cluster |  |
| `QueryClassifier.MAXIMUM_UNPRUNED_ROW_COUNT` | `300_000` | 400 | cluster |  |
| `QueryClassifier.MAXIMUM_CHUNK_COUNT` | `64` | 8 | cluster |  |
| `QueryClassifier.MAXIMUM_ROW_LIMIT` | `100_000` | 3 | cluster |  |
| `LocalTasks.MAXIMUM_INLINE_ROW_COUNT` | `4096` | 8 | cluster |  |
| `LocalTasks.MAXIMUM_INLINE_STAGE_BYTES` | `2 << 10` | 256 | cluster |  |
| `TaskRequests.MAXIMUM_INLINE_BYTES_PER_TASK` | `1 << 20` | 1024 | cluster |  |
| `UnitAssigner.MAXIMUM_LOCAL_INPUT_BYTES` | `8 << 20` | 2048 | cluster |  |
| `LookupRunner.SLICE_ROW_COUNT` | `32_768` | 8 | cluster |  |
| `LookupRunner.PLANNED_CHUNK_COUNT` | `32` | 2 | cluster |  |
| `ReadAdvisor.SLOW_READ_NANOS` | a duration |  | cluster |  |
| `LookupRunner.MAXIMUM_GAP_ROW_COUNT` | `8` | 1 | cluster |  |
| `LookupRunner.MAXIMUM_SEPARATE_ROW_COUNT` | `256` | 2 | cluster |  |
| `ChunkStore.MAXIMUM_ADVISED_KEY_COUNT` | `64` | 2 | cluster |  |
| `ReplicatedTable.ROWS_PER_INDEX_SEARCH` | `1000` | 8 | cluster |  |
| `LookupPlanner.MAXIMUM_ADVISED_BYTES` | `16 << 20` | 512 | cluster |  |
| `RowPruner.MAX_TESTED_REGION_COUNT` | `32` | 1 | cluster |  |
| `SlicePlanner.MAX_GAP_ROW_COUNT` | `512` | 2 | cluster | `PruningTest` |
| `ScanSizes.PARENT_SLICE_ROW_COUNT` | `32_768` | 16 | cluster |  |
| `ScanSizes.CHILD_SLICE_ROW_COUNT` | `262_144` | 256 | cluster |  |
| `LateMaterialization.MINIMUM_COLUMN_COUNT` | `16` | 3 | cluster |  |
| `ScanTask.MINIMUM_WIDE_COLUMN_COUNT` | `128` | 4 | cluster |  |
| `ScanTask.MINIMUM_RESULT_PARTIAL_BYTES` | `8 << 20` | 2048 | cluster |  |
| `ScanTask.MAXIMUM_PARTIAL_BYTES` | `128 << 20` | 16_384 | cluster |  |
| `MergedColumnReader.MAXIMUM_MERGED_STRING_COUNT` | `1024` | 8 | cluster |  |
| `MergedColumnReader.MAXIMUM_UNCODED_ROW_COUNT` | `1024` | 8 | cluster |  |
