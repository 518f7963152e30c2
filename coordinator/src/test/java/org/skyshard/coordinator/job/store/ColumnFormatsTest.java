package org.skyshard.coordinator.job.store;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.skyshard.coordinator.node.FakeNodes;
import org.skyshard.coordinator.protocol.StoredColumn;

class ColumnFormatsTest {
    private static final StoredColumn BASE_COLUMN = StoredColumn.newBuilder()
            .setName("region")
            .setType("VARCHAR")
            .setUnit("deg")
            .setGeometryType("CIRCLE")
            .build();

    @Test
    void refusesANewTypeWhileAnOutdatedNodeIsPaused() {
        StoredColumn column = BASE_COLUMN.toBuilder().setType("DOUBLE_ARRAY").build();
        try (FakeNodes nodes = new FakeNodes()) {
            nodes.registerOutdatedNode("coordinator-1");
            nodes.expireOutdatedNode("coordinator-1");

            assertThatThrownBy(() -> ColumnFormats.checkStoredColumns(nodes, List.of(column)))
                    .hasMessageContaining("upgrade or stop coordinator-1,");
        }
    }

    @Test
    void refusesOnlyNewTypesAndOnlyWhileAnOutdatedNodeIsRegistered() {
        List<StoredColumn> newColumns = List.of(
                BASE_COLUMN.toBuilder().setType("FUTURE_TYPE").build(),
                BASE_COLUMN.toBuilder().setGeometryType("FUTURE_TYPE").build());
        try (FakeNodes nodes = new FakeNodes()) {
            assertThatCode(() -> ColumnFormats.checkStoredColumns(nodes, newColumns))
                    .doesNotThrowAnyException();

            nodes.registerOutdatedNode("coordinator-1");

            assertThatCode(() -> ColumnFormats.checkStoredColumns(nodes, List.of(BASE_COLUMN)))
                    .doesNotThrowAnyException();
            for (StoredColumn column : newColumns) {
                assertThatThrownBy(() -> ColumnFormats.checkStoredColumns(nodes, List.of(BASE_COLUMN, column)))
                        .hasMessageContainingAll("column region", "upgrade or stop coordinator-1,");
            }
        }
    }
}
