package org.skyshard.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.skyshard.cluster.proto.FlagRequest;
import org.skyshard.cluster.proto.FlagState;

class MemberFlagsTest {
    private final MemberFlags flags = new MemberFlags();

    private FlagState updateFlag(long id, boolean set) {
        return flags.updateFlag(FlagRequest.newBuilder().setId(id).setSet(set).build())
                .build();
    }

    @Test
    void forgetsFlagsOnlyUnderANewIncarnation() {
        FlagState first = updateFlag(0, true);
        for (int id = 1; id < MemberFlags.MAX_FLAG_COUNT; id++) {
            updateFlag(id, true);
        }
        assertThat(updateFlag(0, false)).isEqualTo(first);
        assertThat(updateFlag(MemberFlags.MAX_FLAG_COUNT, true).getSet()).isTrue();
        assertThat(updateFlag(0, false).getSet()).isFalse();
        assertThat(updateFlag(0, false).getIncarnation()).isNotEqualTo(first.getIncarnation());
    }
}
