package org.skyshard.cluster.release;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.proto.CatalogOwner;

/**
 * An unfinished load.
 *
 * @param directory the prefix of all the release's files, such as {@code releases/3f81}; unique for each load
 * @param data up to 100 kB that the loader needs to resume
 */
public record LoadRecord(
        String directory,
        byte[] data,
        String baseHash,
        @Nullable CatalogOwner owner) {
    /** Creates the record of an operator's load, whose {@code owner} is null. */
    public LoadRecord(String directory, byte[] data, String baseHash) {
        this(directory, data, baseHash, null);
    }

    /** Creates the record of a load without a base, whose {@code baseHash} is empty. */
    public LoadRecord(String directory, byte[] data) {
        this(directory, data, "");
    }

    /** Returns the first directory of the load that wrote {@code directory}, which identifies that load. */
    public static String getLoadId(String directory) {
        int separatorIndex = directory.indexOf('.');
        return separatorIndex < 0 ? directory : directory.substring(0, separatorIndex);
    }

    public String getLoadId() {
        return getLoadId(directory);
    }

    /** Returns a record of the same load with an unused directory. */
    public LoadRecord createRelocatedRecord(byte[] newData) {
        return new LoadRecord(
                getLoadId() + "." + UUID.randomUUID().toString().substring(0, 8), newData, baseHash, owner);
    }
}
