package org.skyshard.storage.release;

import java.util.List;
import java.util.function.Predicate;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The manifests of the release and the external catalogs that one query pins, in any order. */
public record QueryManifests(List<ReleaseManifest> manifests) {
    /**
     * Returns the manifest through which the query reads a table. For a release's table and for a value-added table, that
     * is the release's with all pinned value-added tables.
     */
    public ReleaseManifest getManifest(String table) {
        if (manifests.size() == 1) {
            return manifests.getFirst();
        }
        ReleaseManifest owner = findManifest(manifest -> manifest.getSchema().containsTable(table), table);
        boolean isValueAdded = owner.getSchema().isValueAdded(owner.getSchema().getTable(table));
        return (isValueAdded ? findManifest(parent -> parent.getHash().equals(owner.getParentHash()), table) : owner)
                .addCatalogs(manifests);
    }

    /** The name of a release's table may contain a dot, and so equal the qualified name of a catalog's table. */
    private ReleaseManifest findManifest(Predicate<ReleaseManifest> condition, String table) {
        List<ReleaseManifest> matches = manifests.stream().filter(condition).toList();
        if (matches.size() != 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    "the table name " + table + " matches " + matches.size()
                            + " of the query's releases and catalogs, expected 1");
        }
        return matches.getFirst();
    }
}
