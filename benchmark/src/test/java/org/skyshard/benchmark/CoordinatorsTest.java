package org.skyshard.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.junit.jupiter.api.Test;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

class CoordinatorsTest {
    /** The clients send nothing. */
    @Test
    void triesACoordinatorLastAfterItsConnectionTimedOut() {
        try (Coordinators coordinators = new Coordinators(List.of("http://127.0.0.1:1", "http://127.0.0.1:2"))) {
            for (int index = 0; index < 10; index++) {
                coordinators.sendRequest(Duration.ZERO, client -> {
                    if (client.getBaseUrl().endsWith(":1")) {
                        throw new SkyshardException(
                                ErrorCode.UNAVAILABLE, "no answer", new ConnectTimeoutException("timed out"));
                    }
                    return client;
                });
            }
            assertThat(coordinators.getRetryCount()).isEqualTo(1);
        }
    }
}
