package org.skyshard.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
    @Test
    void parsesUnits() {
        Settings settings =
                new Settings(Map.of("size", "1.5 GiB", "plain", "4096", "delay", "250ms", "retention", "7d"));
        assertThat(settings.getBytes("size", 0)).isEqualTo(3L << 29);
        assertThat(settings.getBytes("plain", 0)).isEqualTo(4096);
        assertThat(settings.getDuration("delay", Duration.ZERO)).hasMillis(250);
        assertThat(settings.getDuration("retention", Duration.ZERO)).hasDays(7);
        assertThat(settings.getInt("absent", 5)).isEqualTo(5);
    }

    @Test
    void namesKeyAndValueOfMalformedSetting() {
        assertThatThrownBy(() -> new Settings(Map.of("repair.delay", "30")).getDuration("repair.delay", Duration.ZERO))
                .hasMessageContainingAll("repair.delay", "'30'", "30s");
    }
}
