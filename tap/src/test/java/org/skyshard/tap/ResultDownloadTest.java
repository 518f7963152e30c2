package org.skyshard.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.ResultPartList;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.tap.http.Json;

/** Byte ranges and parts of a job's result. */
class ResultDownloadTest extends ServerFixture {
    private static final String RESULTS = "/tap/async/job1/results";
    private static final int ROW_COUNT = 300_000;
    private static final FakeResult ROWS = SampleResults.createRandom(ROW_COUNT, 5);

    private final AtomicLong openedRowCount = new AtomicLong();
    private volatile FakeResult storedRows = ROWS;

    @BeforeEach
    void submitJob() throws IOException {
        startServer(null);
        backend.results.put(
                "large",
                new StreamedResult(
                        "dr1",
                        ROWS.columns(),
                        ROW_COUNT,
                        false,
                        (firstRow, rowCount) -> {
                            openedRowCount.addAndGet(rowCount);
                            return storedRows.openRows(firstRow, rowCount);
                        },
                        () -> {}));
        client.submitJob(new TapQuery("large", "csv"));
    }

    @Test
    void forwardsADownloadWhoseFailureRevealsAPartition() throws Exception {
        byte[] expected = fetchBytes(RESULTS + "/result").body();
        backend.results.put(
                "cut off",
                new StreamedResult(
                        "dr1",
                        ROWS.columns(),
                        ROW_COUNT,
                        false,
                        (_, _) -> {
                            backend.peerResult = ROWS;
                            throw new SkyshardException(ErrorCode.UNAVAILABLE, "no worker answers");
                        },
                        () -> {}));
        String jobId = client.submitJob(new TapQuery("cut off", "csv"));
        assertThat(fetchBytes("/tap/async/" + jobId + "/results/result").body()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"votable", "votable/td", "csv", "fits", "parquet", "arrow"})
    void encodesOnlyTheRowsOfARange(String format) throws Exception {
        String path = RESULTS + "/result?FORMAT=" + format;
        byte[] expected = fetchBytes(path).body();
        assertThat(fetchBytes(path, "Range", "bytes=-1").body()).containsExactly(expected[expected.length - 1]);
        Random random = new Random(1);
        for (int trial = 0; trial < 20; trial++) {
            int length = random.nextInt(1, 1 << random.nextInt(1, 21));
            int offset =
                    trial == 0 ? 0 : trial == 1 ? expected.length - length : random.nextInt(expected.length - length);
            openedRowCount.set(0);
            byte[] actual = fetchBytes(path, "Range", "bytes=" + offset + "-" + (offset + length - 1))
                    .body();
            assertThat(Arrays.mismatch(actual, Arrays.copyOfRange(expected, offset, offset + length)))
                    .isEqualTo(-1);
            assertThat(openedRowCount.get()).isLessThan(ROW_COUNT / 2);
        }
        HttpResponse<byte[]> repeated = fetchBytes(path);
        assertThat(repeated.headers().firstValueAsLong("Content-Length")).hasValue(expected.length);
        assertThat(Arrays.mismatch(repeated.body(), expected)).isEqualTo(-1);
    }

    /** Most ranges of a FITS file start in its heap, or end there. */
    @ParameterizedTest
    @ValueSource(strings = {"votable", "fits", "parquet", "arrow"})
    void encodesRangesOfArrays(String format) throws Exception {
        backend.results.put("arrays", SampleResults.appendArrays(SampleResults.createRandom(60_000, 6), 6));
        String path = "/tap/async/" + client.submitJob(new TapQuery("arrays", format)) + "/results/result";
        byte[] expected = fetchBytes(path).body();
        for (int end = expected.length, start = end * 7 / 8; start > 1 << 20; end = start, start = end * 7 / 8) {
            byte[] actual = fetchBytes(path, "Range", "bytes=" + start + "-" + (end - 1))
                    .body();
            assertThat(Arrays.mismatch(actual, Arrays.copyOfRange(expected, start, end)))
                    .isEqualTo(-1);
        }
    }

    /** The footer of so many columns makes row groups large enough to be encoded in several tasks. */
    @Test
    void encodesLargeRowGroupsByColumnRanges() throws Exception {
        List<ColumnSchema> columns = new ArrayList<>();
        List<ColumnVector> vectors = new ArrayList<>();
        for (int index = 0; index < 24_000; index++) {
            int[] values = new int[100];
            Arrays.fill(values, index);
            columns.add(new ColumnSchema("c" + index, DataType.INTEGER));
            vectors.add(new IntColumn(values, null));
        }
        backend.results.put("wide", new FakeResult(columns, Collections.nCopies(24, new Batch(100, vectors))));
        String path = "/tap/async/" + client.submitJob(new TapQuery("wide", "parquet")) + "/results/result";

        byte[] bytes = fetchBytes(path).body();
        int footerOffset = bytes.length
                - 8
                - ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, footerOffset, bytes.length));
        assertThat(footer.getNum_rows()).isEqualTo(2400);
        assertThat(footer.getRow_groups()).hasSize(13);
        long offset = 4;
        for (RowGroup rowGroup : footer.getRow_groups()) {
            for (int index = 0; index < columns.size(); index++) {
                ColumnMetaData chunk = rowGroup.getColumns().get(index).getMeta_data();
                assertThat(chunk.getDictionary_page_offset()).isEqualTo(offset);
                assertThat(ByteBuffer.wrap(chunk.getStatistics().getMax_value())
                                .order(ByteOrder.LITTLE_ENDIAN)
                                .getInt())
                        .isEqualTo(index);
                offset += chunk.getTotal_compressed_size();
            }
        }
        assertThat(offset).isEqualTo(footerOffset);
        byte[] suffix =
                fetchBytes(path, "Range", "bytes=" + footerOffset / 2 + "-").body();
        assertThat(Arrays.mismatch(suffix, Arrays.copyOfRange(bytes, footerOffset / 2, bytes.length)))
                .isEqualTo(-1);
    }

    @Test
    void resumesALargeDownloadOnAnotherServerFromTheStoredLayout() throws Exception {
        Batch batch =
                new Batch(4096, List.of(new LongColumn(LongStream.range(0, 4096).toArray(), null)));
        FakeResult rows =
                new FakeResult(List.of(new ColumnSchema("x", DataType.BIGINT)), Collections.nCopies(8200, batch));
        backend.results.put(
                "long",
                new StreamedResult(
                        "dr1",
                        rows.columns(),
                        rows.getRowCount(),
                        false,
                        (firstRow, rowCount) -> {
                            openedRowCount.addAndGet(rowCount);
                            return rows.openRows(firstRow, rowCount);
                        },
                        () -> {}));
        String path = "/tap/async/" + client.submitJob(new TapQuery("long", "fits")) + "/results/result";
        try (InputStream body = client.openStream(path)) {
            body.transferTo(OutputStream.nullOutputStream());
        }
        await().until(() -> !((FakeJobService) backend.getJobService()).attachments.isEmpty());
        server.close();
        startServer(null);
        openedRowCount.set(0);

        long offset = 2 * 2880 + Long.BYTES * (8000L * 4096 + 77);
        byte[] value = fetchBytes(path, "Range", "bytes=" + offset + "-" + (offset + 7))
                .body();
        assertThat(ByteBuffer.wrap(value).getLong()).isEqualTo(77);
        assertThat(openedRowCount.get()).isLessThan(rows.getRowCount() / 100);
    }

    /** If this fails, an encoder's bytes have changed: increase RowGroupMeasurer.ENCODING_VERSION, and then update the expected values. */
    @Test
    void changesItsBytesOnlyWithTheEntityTag() throws Exception {
        CRC32C checksum = new CRC32C();
        for (String format : List.of("votable", "votable/td", "csv", "tsv", "fits", "parquet")) {
            HttpResponse<byte[]> response = fetchBytes(RESULTS + "/parts/part-00002-of-00004.csv?FORMAT=" + format);
            assertThat(response.headers().firstValue("ETag").orElseThrow()).endsWith("-8\"");
            checksum.update(response.body());
        }
        assertThat(checksum.getValue()).isEqualTo(2391968419L);

        // Parquet encodes repeated values in ways that ROWS does not reach.
        BatchBuilder builder = new BatchBuilder(List.of(DataType.BIGINT, DataType.DOUBLE, DataType.VARCHAR));
        Random random = new Random(1);
        for (int row = 0; row < 4000; row++) {
            builder.appendObjects(
                    row / 8L, StrictMath.sin(Math.floorDiv(row, 8)), "band" + (row / 7 + random.nextInt(9) / 8) % 6);
        }
        backend.results.put(
                "repeated",
                new FakeResult(
                        List.of(
                                new ColumnSchema("id", DataType.BIGINT),
                                new ColumnSchema("ra", DataType.DOUBLE),
                                new ColumnSchema("band", DataType.VARCHAR)),
                        List.of(builder.build())));
        String jobId = client.submitJob(new TapQuery("repeated", "parquet"));
        checksum.update(fetchBytes("/tap/async/" + jobId + "/results/result").body());
        assertThat(checksum.getValue()).isEqualTo(789549799L);
    }

    @Test
    void refusesToResumeAnUnidentifiedParquetFileAfterAnUpgrade() throws Exception {
        FakeJobService jobs = (FakeJobService) backend.getJobService();
        jobs.endTime = Instant.ofEpochMilli(7);
        jobs.spansUpgrade = true;
        String path = "/tap/async/" + client.submitJob(new TapQuery("one", "parquet")) + "/results/result";
        assertThat(List.of(
                        fetchBytes(path, "Range", "bytes=1-"),
                        fetchBytes(path + "?RESULT_ID=7", "Range", "bytes=1-"),
                        fetchBytes(path + "?RESULT_ID=7&ENCODING=7", "Range", "bytes=1-"),
                        fetchBytes(path + "?RESULT_ID=7&ENCODING=8", "Range", "bytes=1-"),
                        fetchBytes(path + "?FORMAT=votable", "Range", "bytes=1-"),
                        fetchBytes(path + "?FORMAT=csv", "Range", "bytes=1-"),
                        fetchBytes(path, "Range", "bytes=1-2"),
                        fetchBytes(path)))
                .extracting(HttpResponse::statusCode)
                .containsExactly(409, 409, 409, 206, 409, 206, 409, 200);
    }

    /** A range of these formats needs no ENCODING, so they must keep the bytes of 0.4.0, whose checksum this is. */
    @Test
    void keepsTheBytesOfTextFormats() throws Exception {
        String path = RESULTS + "/parts/part-00002-of-00004.fits";
        CRC32C checksum = new CRC32C();
        checksum.update(fetchBytes(path + "?FORMAT=csv").body());
        checksum.update(fetchBytes(path + "?FORMAT=tsv").body());
        assertThat(checksum.getValue()).isEqualTo(2807026900L);
    }

    @Test
    void breaksARangeWhoseRowsDifferFromTheLayout() throws Exception {
        String path = RESULTS + "/result?FORMAT=fits";
        assertThat(fetchBytes(path, "Range", "bytes=0-0").statusCode()).isEqualTo(206);
        List<Batch> batches = new ArrayList<>(ROWS.batches());
        Collections.swap(batches, batches.size() - 1, batches.size() - 2);
        storedRows = new FakeResult(ROWS.columns(), batches);
        assertThatThrownBy(() -> fetchBytes(path, "Range", "bytes=1000-")).isInstanceOf(IOException.class);
    }

    @Test
    void resetsTheConnectionOnlyIfABodyOfKnownLengthIsIncomplete() throws Exception {
        String request = "GET " + RESULTS + "/result HTTP/1.0\r\n\r\n";
        byte[] expected = fetchBytes(RESULTS + "/result").body();
        try (Socket socket = openSocket(request)) {
            byte[] response = socket.getInputStream().readAllBytes();
            assertThat(Arrays.mismatch(
                            Arrays.copyOfRange(response, response.length - expected.length, response.length), expected))
                    .isEqualTo(-1);
        }
        storedRows = new FakeResult(ROWS.columns(), ROWS.batches().subList(0, 100), false, true);
        try (Socket socket = openSocket(request)) {
            assertThatThrownBy(() -> socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
                    .isInstanceOf(SocketException.class);
        }
    }

    @Test
    void leavesNoErrorMarkerInADownloadThatIsResumed() throws Exception {
        String path = RESULTS + "/result?FORMAT=votable";
        byte[] expected = fetchBytes(path).body();
        storedRows = new FakeResult(ROWS.columns(), ROWS.batches().subList(0, 100), false, true);
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        try (InputStream body = client.openStream(path)) {
            assertThatThrownBy(() -> body.transferTo(received)).isInstanceOf(IOException.class);
        }
        storedRows = ROWS;
        assertThat(received.size()).isPositive();
        received.write(
                fetchBytes(path, "Range", "bytes=" + received.size() + "-").body());
        assertThat(Arrays.mismatch(received.toByteArray(), expected)).isEqualTo(-1);
    }

    @Test
    void listsPartsThatHoldEachRowOnceAndInOrder() throws Exception {
        ResultPartList list = Json.MAPPER.readValue(client.getPartListJson("job1", "csv"), ResultPartList.class);
        assertThat(list.rowCount()).isEqualTo(ROW_COUNT);
        assertThat(list.parts()).hasSize(16);
        List<List<String>> rows = new ArrayList<>();
        for (ResultPartList.Part part : list.parts()) {
            assertThat(part.url())
                    .isEqualTo(server.getUrl() + RESULTS + "/parts/" + part.name() + "?RESULT_ID=" + list.resultId()
                            + "&ENCODING=8");
            List<List<String>> partRows = client.openResultPart("job1", part.name(), "csv", Duration.ZERO)
                    .readCsvRows();
            assertThat(partRows).hasSize((int) part.rowCount());
            rows.addAll(partRows);
        }
        assertThat(rows.equals(client.openResult("job1").readCsvRows())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "part-00000-of-00002.csv",
                "part-00003-of-00002.csv",
                "part-00001-of-00002.pdf",
                "part-00001-of-00002"
            })
    void refusesAnInvalidPartName(String name) throws Exception {
        HttpResponse<String> response = sendGet(RESULTS + "/parts/" + name);
        assertThat(response.statusCode()).isEqualTo(404);
        assertThat(response.body()).contains(name);
    }
}
