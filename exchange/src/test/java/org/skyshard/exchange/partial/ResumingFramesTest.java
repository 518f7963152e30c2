package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.Partial;

class ResumingFramesTest {
    private static final Map<String, String> PAYLOADS = Map.of("a", "abc", "b", "def", "replica", "fde", "c", "ghi");
    private static final List<Partial> PARTIALS = List.of(
            Partial.newBuilder().setName("a").build(),
            Partial.newBuilder()
                    .setName("b")
                    .addReplicas(Partial.newBuilder().setName("replica"))
                    .build(),
            Partial.newBuilder().setName("c").build());

    /** Sends pieces of {@code pieceLength} bytes, and fails instead of piece number {@code failingIndex}. */
    private static FrameStream openStream(List<Partial> partials, int pieceLength, int failingIndex, ErrorCode code) {
        List<Map.Entry<Partial, String>> pieces = partials.stream()
                .flatMap(partial -> Splitter.fixedLength(pieceLength)
                        .splitToStream(PAYLOADS.get(partial.getName()))
                        .map(piece -> Map.entry(partial, piece)))
                .toList();
        return new FrameStream() {
            private int index = -1;

            @Override
            public ByteString readFrames() {
                if (++index == failingIndex) {
                    throw new SkyshardException(code, "injected");
                }
                return index < pieces.size()
                        ? ByteString.copyFromUtf8(pieces.get(index).getValue())
                        : null;
            }

            @Override
            public Partial getSource() {
                return pieces.get(index).getKey();
            }
        };
    }

    private static String readPayloads(int failingIndex, ErrorCode code, Duration timeout) {
        FrameStream stream = new ResumingFrames(
                PARTIALS,
                openStream(PARTIALS, 1, failingIndex, code),
                partial -> openStream(List.of(partial), 2, -1, code),
                new RetryPolicy(timeout.toNanos(), () -> {}));
        return Stream.generate(stream::readFrames)
                .takeWhile(Objects::nonNull)
                .map(ByteString::toStringUtf8)
                .collect(Collectors.joining());
    }

    @Test
    void deliversEachByteOnceWhereverTheTransferFails() {
        IntStream.rangeClosed(0, 9)
                .parallel()
                .forEach(index -> assertThat(readPayloads(index, ErrorCode.UNAVAILABLE, Duration.ofMinutes(1)))
                        .isEqualTo("abcdefghi"));
    }

    @Test
    void readsAReplicaWithoutWaiting() {
        List<Partial> replicated = PARTIALS.subList(1, 2);
        FrameStream stream = new ResumingFrames(
                replicated,
                openStream(replicated, 3, 0, ErrorCode.UNAVAILABLE),
                partial -> openStream(List.of(partial), 3, -1, null),
                new RetryPolicy(0, () -> {}));
        assertThat(stream.readFrames().toStringUtf8()).isEqualTo("fde");
        assertThat(stream.getSource().getName()).isEqualTo("b");
    }

    @Test
    void failsOnDamageAndAfterTheTimeout() {
        assertThatThrownBy(() -> readPayloads(1, ErrorCode.CORRUPT_DATA, Duration.ofMinutes(1)))
                .hasMessage("injected");
        assertThatThrownBy(() -> readPayloads(1, ErrorCode.UNAVAILABLE, Duration.ZERO))
                .hasMessage("injected");
    }
}
