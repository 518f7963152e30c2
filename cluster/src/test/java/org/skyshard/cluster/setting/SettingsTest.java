package org.skyshard.cluster.setting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    @Test
    void parsesUnitsAndDefaults() {
        Settings settings =
                new Settings(Map.of("query.disk_quota", "1.5 GiB", "scan.read_ahead", "4096", "repair.delay", "250ms"));
        assertThat(settings.getValue(NodeSettings.QUERY_DISK_QUOTA)).isEqualTo(3L << 29);
        assertThat(settings.findValue(NodeSettings.SCAN_READ_AHEAD)).contains(4096L);
        assertThat(settings.getValue(NodeSettings.REPAIR_DELAY)).hasMillis(250);
        assertThat(settings.getValue(NodeSettings.JOB_RETENTION)).hasDays(7);
        assertThat(settings.findValue(NodeSettings.SCAN_THREADS)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "repair.delay, 30, a duration of at least 0s",
        "admission.user_scan_slots, 0, an integer of at least 1",
        "load.segment_bytes, banana, a size",
        "query.duplicated_percent, 500, an integer from 0 to 100",
        "job.sweep_interval, 0s, a duration of at least 1ms",
        "scan.sharing, yes, true or false",
        "log.level, loud, one of"
    })
    void namesAnInvalidValueAndTheExpectedForm(String name, String value, String expectedForm) {
        assertThatThrownBy(() -> new Settings(Map.of(name, value)))
                .hasMessageContainingAll(name, "'" + value + "'", expectedForm);
    }

    @Test
    void rejectsUnknownName() {
        assertThatThrownBy(() -> new Settings(Map.of("query.disk_qouta", "1g")))
                .hasMessageContainingAll("'query.disk_qouta'", "query.disk_quota")
                .hasMessageNotContaining("scan.mode");
        assertThatThrownBy(() -> new Settings(Map.of("qeury.disk_quota", "1g")))
                .hasMessageContainingAll("'qeury.disk_quota'", "query.disk_quota", "scan.mode");
    }

    /** {@code -Dsettings.write} regenerates the page's table. */
    @Test
    void referencePageListsTheDefinitions() throws IOException {
        Path page = Path.of("../docs/settings.md");
        String text = Files.readString(page);
        String expected = text.substring(0, text.indexOf("--- |\n")) + "--- |\n"
                + NodeSettings.listSettings().stream()
                        .map(setting -> "| `%s` | %s | %s | %s | %s |\n"
                                .formatted(
                                        setting.name(),
                                        setting.nodes(),
                                        setting.type().expectedForm(),
                                        setting.defaultValue(),
                                        setting.description()))
                        .collect(Collectors.joining());
        if (Boolean.getBoolean("settings.write")) {
            Files.writeString(page, expected);
        }
        assertThat(page).hasContent(expected);
    }
}
