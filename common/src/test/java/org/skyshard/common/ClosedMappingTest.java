package org.skyshard.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.junit.jupiter.api.Test;

class ClosedMappingTest {
    @Test
    void classifiesAReadOfClosedMemoryAsRetryable() {
        MemorySegment segment;
        try (Arena arena = Arena.ofShared()) {
            segment = arena.allocate(1);
        }
        Throwable failure = catchThrowable(() -> segment.toArray(ValueLayout.JAVA_BYTE));
        assertThat(SkyshardException.classify(failure).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
