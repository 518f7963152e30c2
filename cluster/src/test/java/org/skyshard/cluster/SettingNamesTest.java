package org.skyshard.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SettingNamesTest {
    private static final Pattern GETTER_CALL = Pattern.compile(
            "(?i)settings(?:\\(\\))?\\s*\\.(?:findString|get(?:String|Int|Long|Double|Boolean|Bytes|Duration))\\(\\s*\"([^\"]+)\"");

    @Test
    void rejectsUnknownName() {
        SettingNames.validateNames(List.of("query.disk_quota", "scan.mode"));
        assertThatThrownBy(() -> SettingNames.validateNames(List.of("scan.mode", "query.disk_qouta")))
                .hasMessageContainingAll("'query.disk_qouta'", "query.disk_quota")
                .hasMessageNotContaining("scan.mode");
        assertThatThrownBy(() -> SettingNames.validateNames(List.of("qeury.disk_quota")))
                .hasMessageContainingAll("'qeury.disk_quota'", "query.disk_quota", "scan.mode");
    }

    @Test
    void listsExactlyTheSettingsThatNodesRead() throws IOException {
        Set<String> readNames = new TreeSet<>();
        try (Stream<Path> modules = Files.list(Path.of(".."))) {
            for (Path sourceDirectory : modules.map(module -> module.resolve("src/main/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                collectSettingNames(sourceDirectory, readNames);
            }
        }
        assertThat(SettingNames.NAMES).containsExactlyInAnyOrderElementsOf(readNames);
    }

    private static void collectSettingNames(Path sourceDirectory, Set<String> names) throws IOException {
        try (Stream<Path> files = Files.walk(sourceDirectory)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".java")).toList()) {
                GETTER_CALL.matcher(Files.readString(file)).results().forEach(call -> names.add(call.group(1)));
            }
        }
    }
}
