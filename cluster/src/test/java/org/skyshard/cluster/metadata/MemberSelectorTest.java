package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberSelectorTest {
    @Test
    void neverChoosesASilentMemberWhileAnotherAnswers(@TempDir Path directory) throws IOException {
        String addresses = MemberAddress.allocateLocalAddresses(3);
        List<MemberAddress> memberAddresses = MemberAddress.parseAddresses(addresses);
        List<MetadataMember> members = new ArrayList<>();
        try (MemberSelector selector = new MemberSelector(memberAddresses, null)) {
            for (int index = 0; index < 3; index++) {
                members.add(new MetadataMember(
                        MemberConfiguration.createLocal(addresses, index, directory.resolve("member-" + index))));
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> members.stream().allMatch(MetadataMember::isServing));
            selector.next(0);
            members.removeLast().close();
            // Like a paused member, this socket completes connections and never answers.
            try (ServerSocket _ = new ServerSocket(
                    memberAddresses.get(2).getControlAddress().getPort(), 50, InetAddress.getLoopbackAddress())) {
                for (int attempt = 0; attempt < 6; attempt++) {
                    assertThat(selector.next(0).getPort())
                            .isIn(
                                    memberAddresses.get(0).clientPort(),
                                    memberAddresses.get(1).clientPort());
                }
                members.removeLast().close();
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> !members.getFirst().isServing());
                for (int attempt = 0; attempt < 2; attempt++) {
                    assertThat(selector.next(0).getPort())
                            .isEqualTo(memberAddresses.getFirst().clientPort());
                }
            }
        } finally {
            members.forEach(MetadataMember::close);
        }
    }
}
