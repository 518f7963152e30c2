package org.skyshard.planner.api;

import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableSchema;

/**
 * The {@code WITH} clause of CREATE TABLE. An absent component is empty.
 *
 * @param parentHash the manifest hash of the parent's release. The planner leaves it empty, and the parent's names as they were written.
 * @param idColumn the parent ID if there is a parent, and otherwise the table's unique ID
 */
public record TableLayout(
        String parentRelease,
        String parentTable,
        String parentHash,
        String idColumn,
        String raColumn,
        String decColumn) {
    public boolean hasParent() {
        return !parentTable.isEmpty();
    }

    public TableLayout withParent(ReleaseSchema release, TableSchema table) {
        return new TableLayout(release.name(), table.name(), release.manifestHash(), idColumn, raColumn, decColumn);
    }
}
