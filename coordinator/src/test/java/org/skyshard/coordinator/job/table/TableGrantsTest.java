package org.skyshard.coordinator.job.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.coordinator.protocol.PersonalTableList;
import org.skyshard.planner.api.Grantees;

class TableGrantsTest {
    private static final PersonalTableList.Entry EMPTY =
            PersonalTableList.Entry.newBuilder().setName("t").build();
    private static final String BOB = Grantees.formatUser("bob");

    @Test
    void omitsOnlyTheGranteesThatWereRevokedSinceTheSubmission() {
        PersonalTableList.Entry revoked = TableGrants.removeGrantees(EMPTY, List.of(BOB));

        assertThat(TableGrants.addGrantees(revoked, List.of(BOB, Grantees.PUBLIC), 0)
                        .getGranteesList())
                .containsExactly(Grantees.PUBLIC);
        assertThat(TableGrants.addGrantees(revoked, List.of(BOB), revoked.getRevocationCount())
                        .getGranteesList())
                .containsExactly(BOB);
    }

    @Test
    void refusesAGrantThatIsOlderThanTheRememberedRevocations() {
        PersonalTableList.Entry revoked =
                TableGrants.removeGrantees(TableGrants.removeGrantees(EMPTY, List.of(BOB)), listUsers(32));

        assertThatThrownBy(() -> TableGrants.addGrantees(revoked, List.of(BOB), 0))
                .hasMessageContaining("revoked after this statement");
        assertThat(TableGrants.addGrantees(revoked, List.of(BOB), 1).getGranteesList())
                .containsExactly(BOB);
    }

    @Test
    void limitsTheGrantees() {
        PersonalTableList.Entry full = TableGrants.addGrantees(EMPTY, listUsers(200), 0);

        assertThatThrownBy(() -> TableGrants.addGrantees(full, List.of(BOB), 0))
                .hasMessageContaining("the limit is 200");
    }

    private static List<String> listUsers(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> Grantees.formatUser("u" + index))
                .toList();
    }
}
