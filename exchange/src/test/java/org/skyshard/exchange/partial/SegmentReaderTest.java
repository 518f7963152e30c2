package org.skyshard.exchange.partial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.RowRangeSource;

class SegmentReaderTest {
    private static final int BATCH_COUNT = 12;
    private static final int BATCH_ROW_COUNT = 50;

    @Test
    void formsTheSameSegmentsFromForwardedBatches() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int valueCount = 1 << random.nextInt(20);
            List<Batch> stored = Stream.generate(() -> forwardBatch(createBatch(random, valueCount)))
                    .limit(BATCH_COUNT)
                    .toList();
            int firstRow = random.nextInt(2 * BATCH_ROW_COUNT);
            int rowCount = random.nextInt(BATCH_COUNT * BATCH_ROW_COUNT - firstRow);
            int segmentBytes = random.nextInt(100, 3000);
            int sectionRowCount = random.nextInt(30, 400);
            BatchSource local = openRange(stored, firstRow, rowCount);
            BatchSource peer = openRange(stored, firstRow, rowCount);
            BatchSource forwarded = () -> forwardBatch(peer.readBatch());
            assertThat(describeSegments(new SegmentReader(forwarded, 0, rowCount, segmentBytes, sectionRowCount)))
                    .as("seed=%d", seed)
                    .isEqualTo(describeSegments(new SegmentReader(local, 0, rowCount, segmentBytes, sectionRowCount)));
        }
    }

    @Test
    void countsARepeatedValueForEachRowAndResumesAtAnySegment() {
        ColumnBuilder value = ColumnBuilder.create(DataType.VARCHAR);
        value.appendBytes(new byte[1000], 0, 1000);
        List<Batch> stored = Collections.nCopies(
                2,
                new Batch(25, List.of(new BytesColumn(new int[25], ((BytesColumn) value.getVector()).dictionary()))));

        assertThat(describeSegments(new SegmentReader(openRange(stored, 0, 50), 0, 50, 10_000, Long.MAX_VALUE)))
                .hasToString("[[10/1], [10/1], [5/1, 10/1], [10/1], [5/1]]");
        assertThat(describeSegments(new SegmentReader(openRange(stored, 10, 40), 10, 40, 10_000, Long.MAX_VALUE)))
                .hasToString("[[10/1], [5/1, 10/1], [10/1], [5/1]]");
        assertThat(describeSegments(new SegmentReader(openRange(stored, 0, 5), 0, 5, 10_000, Long.MAX_VALUE, 4000)))
                .hasToString("[[2/1], [2/1], [1/1]]");
    }

    private static Batch createBatch(Random random, int valueCount) {
        ColumnBuilder column = ColumnBuilder.create(DataType.VARCHAR);
        for (int row = 0; row < BATCH_ROW_COUNT; row++) {
            byte[] value = ("name " + random.nextInt(valueCount)).getBytes(UTF_8);
            column.appendBytes(value, 0, value.length);
        }
        return new Batch(BATCH_ROW_COUNT, List.of(column.getVector()));
    }

    private static Batch forwardBatch(Batch batch) {
        return batch == null ? null : BatchCodec.decode(BatchCodec.encode(batch));
    }

    private static BatchSource openRange(List<Batch> batches, int firstRow, int rowCount) {
        Iterator<Batch> iterator = batches.iterator();
        return new RowRangeSource(() -> iterator.hasNext() ? iterator.next() : null, firstRow, rowCount);
    }

    /** Returns the row count and the dictionary size of each batch of each segment. */
    private static List<List<String>> describeSegments(SegmentReader reader) {
        List<List<String>> segments = new ArrayList<>();
        for (boolean last = false; !last; ) {
            SegmentReader.Segment segment = reader.readSegment();
            segments.add(segment.batches().stream()
                    .map(batch -> batch.rowCount() + "/"
                            + ((BytesColumn) batch.getColumn(0)).dictionary().size())
                    .toList());
            last = segment.last();
        }
        return segments;
    }
}
