package org.skyshard.tap.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PasswordCheckerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void checksAnotherNameWhileWrongPasswordsQueueAndRepeatsNoCheck() {
        CompletableFuture<Boolean> wrongOutcome = new CompletableFuture<>();
        AtomicInteger checkCount = new AtomicInteger();
        try (PasswordChecker checker = new PasswordChecker((_, password) -> {
            checkCount.incrementAndGet();
            return password.equals("right") || wrongOutcome.join();
        })) {
            List<CompletableFuture<Boolean>> wrongChecks = new ArrayList<>();
            for (int index = 0; index < 2000; index++) {
                wrongChecks.add(checker.startCheck("pipeline", "wrong" + index % 10));
            }
            assertThat(checker.startCheck("bob", "right"))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(true);
            wrongOutcome.complete(false);
            assertThat(wrongChecks)
                    .allSatisfy(
                            check -> assertThat(check).succeedsWithin(TIMEOUT).isEqualTo(false));
            assertThat(checker.checkPassword("pipeline", "wrong0")).isFalse();
            assertThat(checkCount).hasValue(11);
        }
    }

    @Test
    @ExpectedToFail(value = "SEC7", withExceptions = AssertionError.class)
    void checksTheRightPasswordOfANameWhoseWrongOnesQueue() {
        CompletableFuture<Boolean> wrongOutcome = new CompletableFuture<>();
        try (PasswordChecker checker = new PasswordChecker((_, _) -> wrongOutcome.join())) {
            for (int index = 0; index <= 1024; index++) {
                var _ = checker.startCheck("bob", "wrong" + index);
            }
            assertThatCode(() -> checker.startCheck("bob", "right")).doesNotThrowAnyException();
        } finally {
            wrongOutcome.complete(false);
        }
    }
}
