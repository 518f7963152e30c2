package org.skyshard.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.io.IoClass;

class LookupBudgetTest {
    @Test
    void queuesReadsAfterManyBytesOrManyOperations() {
        assertThat(countUnqueuedReads(1 << 20)).isEqualTo(8);
        assertThat(countUnqueuedReads(1)).isEqualTo(191);
    }

    @Test
    void queuesEveryReadOfAnExhaustedBudget() {
        assertThat(LookupBudget.createExhausted().chargeRead(1)).isEqualTo(IoClass.SCAN_DEMAND);
    }

    private static long countUnqueuedReads(int readBytes) {
        LookupBudget budget = new LookupBudget();
        return Stream.generate(() -> budget.chargeRead(readBytes))
                .limit(1000)
                .filter(IoClass.LOOKUP::equals)
                .count();
    }
}
