package org.skyshard.coordinator.job.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

class JobFilesTest {
    @Test
    void deletesOnlyTheReplicasOfRefusedUpload() {
        String earlierName = JobFiles.createName("job", "upload");
        Set<String> storedNames = ConcurrentHashMap.newKeySet();
        storedNames.add(earlierName);
        ReplicatedFiles workers = Reflection.newProxy(ReplicatedFiles.class, (_, method, arguments) -> {
            String name = (String) arguments[0];
            if (method.getName().equals("deleteByPrefix")) {
                return storedNames.removeIf(storedName -> storedName.startsWith(name));
            }
            storedNames.add(name);
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "stored in only 1 of 2 failure domains");
        });

        assertThatThrownBy(() -> new JobFiles(workers, workers, 2).writeRequestFile("job", "upload", List.of()))
                .hasMessageContaining("only 1 of 2");

        await().untilAsserted(() -> assertThat(storedNames).containsExactly(earlierName));
    }
}
