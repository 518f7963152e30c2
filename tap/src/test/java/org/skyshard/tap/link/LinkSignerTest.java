package org.skyshard.tap.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class LinkSignerTest {
    private static final FileRange RANGE = new FileRange("jobs/3f81/result-1/part_2", 4096, 100_000, -17);

    private Instant time = Instant.parse("2026-01-01T00:00:00Z");
    private final LinkSigner signer = new LinkSigner(() -> new byte[] {1, 2, 3}, () -> time);

    @Test
    void acceptsALinkUntilItsExpiry() {
        String target = signer.signRange(RANGE);
        time = time.plus(LinkSigner.LIFETIME);
        assertThat(signer.verifyTarget(target)).isEqualTo(RANGE);
        time = time.plusSeconds(1);
        assertThatThrownBy(() -> signer.verifyTarget(target)).hasMessageContaining("expired at 2026-01-01T00:02:00Z");
    }

    @Test
    void refusesEveryChangedOrTruncatedLink() {
        String target = signer.signRange(RANGE);
        for (int index = 0; index < target.length(); index++) {
            String prefix = target.substring(0, index);
            String changed = prefix + (target.charAt(index) == '1' ? '2' : '1') + target.substring(index + 1);
            assertThatThrownBy(() -> signer.verifyTarget(changed)).hasMessageContaining("no valid signature");
            assertThatThrownBy(() -> signer.verifyTarget(prefix)).hasMessageContaining("no valid signature");
        }
    }

    @Test
    void refusesALinkOfAnotherCluster() {
        String target = new LinkSigner(() -> new byte[] {4}, () -> time).signRange(RANGE);
        assertThatThrownBy(() -> signer.verifyTarget(target)).hasMessageContaining("no valid signature");
    }
}
