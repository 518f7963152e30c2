package org.skyshard.tap.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PasswordCheckerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String PROXY_ADDRESS = "192.0.2.1";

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
                wrongChecks.add(checker.startCheck(PROXY_ADDRESS, "pipeline", "wrong" + index % 10));
            }
            assertThat(checker.startCheck(PROXY_ADDRESS, "bob", "right"))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(true);
            wrongOutcome.complete(false);
            assertThat(wrongChecks)
                    .allSatisfy(
                            check -> assertThat(check).succeedsWithin(TIMEOUT).isEqualTo(false));
            assertThat(checker.checkPassword(PROXY_ADDRESS, "pipeline", "wrong0"))
                    .isFalse();
            assertThat(checkCount).hasValue(11);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksAPasswordFromAnotherAddressWhileWrongOnesQueue(boolean usesManyNames) {
        CompletableFuture<Boolean> wrongOutcome = new CompletableFuture<>();
        try (PasswordChecker checker =
                new PasswordChecker((_, password) -> password.equals("right") || wrongOutcome.join())) {
            for (int index = 0; index <= 1024; index++) {
                var _ = checker.startCheck("192.0.2.2", usesManyNames ? "user" + index : "bob", "wrong" + index);
            }
            assertThat(checker.startCheck("192.0.2.3", "bob", "right"))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(true);
        } finally {
            wrongOutcome.complete(false);
        }
    }

    @Test
    @ExpectedToFail(value = "SEC7", withExceptions = AssertionError.class)
    void checksTheRightPasswordOfANameWhoseWrongOnesQueueFromTheSameAddress() {
        CompletableFuture<Boolean> wrongOutcome = new CompletableFuture<>();
        try (PasswordChecker checker = new PasswordChecker((_, _) -> wrongOutcome.join())) {
            for (int index = 0; index <= 1024; index++) {
                var _ = checker.startCheck(PROXY_ADDRESS, "bob", "wrong" + index);
            }
            assertThatCode(() -> checker.startCheck(PROXY_ADDRESS, "bob", "right"))
                    .doesNotThrowAnyException();
        } finally {
            wrongOutcome.complete(false);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 10000, 2100", "10, 10000, 4200", "1, 1, 2100"})
    void boundsTheWaitingRequests(int addressCount, int nameCount, int maximumCount) {
        CompletableFuture<Boolean> wrongOutcome = new CompletableFuture<>();
        try (PasswordChecker checker = new PasswordChecker((_, _) -> wrongOutcome.join())) {
            long acceptedCount = IntStream.range(0, 10_000)
                    .filter(index -> catchThrowable(() -> checker.startCheck(
                                    "192.0.2." + index % addressCount, "user" + index % nameCount, "wrong"))
                            == null)
                    .count();
            assertThat(acceptedCount).isBetween(2000L, (long) maximumCount);
            assertThatCode(() -> checker.startCheck("192.0.2.200", "bob", "right"))
                    .doesNotThrowAnyException();
        } finally {
            wrongOutcome.complete(false);
        }
    }
}
