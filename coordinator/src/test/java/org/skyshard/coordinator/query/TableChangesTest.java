package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.planner.api.TableChange;

class TableChangesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                " \n\t",
                "-- create\n",
                "/* SELECT */",
                "/*+ hint */ ",
                "/***/",
                "/*+ -- SELECT ' */",
                "/* a */ /* SELECT */",
                "--\r",
                "/**/",
                "/** a */",
                "/*/ SELECT */"
            })
    void findsAStatementAfterSpacesAndComments(String prefix) {
        assertThat(TableChanges.findChange(prefix + "drop table mydb.t"))
                .contains(new TableChange(TableChange.Kind.DROP, "t"));
        assertThat(TableChanges.findChange(prefix + "insert into" + prefix + " mydb.t select 1"))
                .contains(new TableChange(TableChange.Kind.INSERT, "t"));
        assertThat(TableChanges.findChange(prefix + "grant select on mydb.t to public, \"public\", group g"))
                .map(TableChange::grantees)
                .contains(List.of("PUBLIC", "USER public", "GROUP g"));
        assertThat(TableChanges.findChange(prefix + "SELECT 'drop table mydb.t'"))
                .isEmpty();
    }

    @Test
    void doesNotLexTheQueryOfACreation() {
        assertThat(TableChanges.findChange("-- note\n".repeat(100_000) + "create table mydb.t AS SELECT /*"))
                .map(TableChange::kind)
                .contains(TableChange.Kind.CREATE);
    }

    @Test
    void doesNotLexAQueryWhoseCommentHasAKeyword() {
        String sql = "-- drop duplicates\nSELECT 1 FROM mydb.t WHERE id IN (" + "1,".repeat(300_000) + "1)";
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(TableChanges.findChange(sql)).isEmpty();
        assertThat(TableChanges.namesPersonalTable(sql)).isFalse();
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(10 << 20);
    }

    @Test
    void leavesSyntaxErrorsToPlanning() {
        assertThat(TableChanges.findChange("DROP TABLE object")).isEmpty();
        assertThat(TableChanges.findChange("DROP TABLE mydb.t /*")).isEmpty();
        assertThat(TableChanges.findChange("-- " + "x".repeat(3_000_000))).isEmpty();
    }
}
