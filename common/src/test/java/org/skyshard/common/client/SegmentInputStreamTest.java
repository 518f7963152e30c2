package org.skyshard.common.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class SegmentInputStreamTest {
    private static final int SEGMENT_BYTES = 1000;

    private final byte[] file = new byte[20 * SEGMENT_BYTES];
    private final List<String> requests = new ArrayList<>();
    private BooleanSupplier canRenewLinks = () -> true;

    SegmentInputStreamTest() {
        new Random(1).nextBytes(file);
    }

    /** Two of three segments are links, whose target is their offset. */
    private byte[] encodeSegments(long firstOffset, boolean allowsLinks) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        for (int offset = (int) firstOffset; offset < file.length; offset += SEGMENT_BYTES) {
            if (allowsLinks && offset % 3 != 0) {
                ResultSegment.writeLink(
                        new ResultSegment.Link(SEGMENT_BYTES, 0, Integer.toString(offset), List.of("a", "b")), output);
            } else {
                ResultSegment.writeBytes(ByteBuffer.wrap(file, offset, SEGMENT_BYTES), output);
            }
        }
        ResultSegment.writeEnd(output);
        return bytes.toByteArray();
    }

    private byte[] readFile(byte[] response, IntPredicate failsAtOffset) throws IOException {
        try (InputStream input = new SegmentInputStream(
                new ByteArrayInputStream(response),
                (offset, allowsLinks) -> {
                    requests.add(offset + " " + allowsLinks);
                    return new ByteArrayInputStream(encodeSegments(offset, allowsLinks));
                },
                link -> failsAtOffset.test(Integer.parseInt(link.target()))
                        ? CompletableFuture.failedFuture(new IOException())
                        : CompletableFuture.completedFuture(
                                ByteBuffer.wrap(file, Integer.parseInt(link.target()), link.byteCount())),
                () -> canRenewLinks.getAsBoolean())) {
            return input.readAllBytes();
        }
    }

    @Test
    void renewsExpiredLinks() throws IOException {
        assertThat(readFile(encodeSegments(0, true), offset -> offset >= 7000 && requests.isEmpty()))
                .isEqualTo(file);
        assertThat(requests).containsExactly("7000 true");
    }

    @Test
    void readsFromTheCoordinatorIfRenewedLinksFail() throws IOException {
        assertThat(readFile(encodeSegments(0, true), offset -> offset == 7000)).isEqualTo(file);
        assertThat(requests).containsExactly("7000 true", "7000 false");
    }

    @Test
    void readsTheRestFromTheCoordinatorBeforeTheTokenExpires() throws IOException {
        AtomicInteger checkCount = new AtomicInteger();
        canRenewLinks = () -> checkCount.incrementAndGet() <= 5;
        assertThat(readFile(encodeSegments(0, true), offset -> offset >= 7000)).isEqualTo(file);
        assertThat(requests).containsExactly("5000 false");
    }

    @Test
    void failsForEveryTruncatedResponse() throws IOException {
        byte[] response = encodeSegments(18_000, true);
        for (int length = 0; length < response.length; length++) {
            byte[] truncated = Arrays.copyOf(response, length);
            assertThatThrownBy(() -> readFile(truncated, _ -> false)).isInstanceOf(EOFException.class);
        }
    }
}
