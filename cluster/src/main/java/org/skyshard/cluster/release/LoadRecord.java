package org.skyshard.cluster.release;

/**
 * An unfinished load.
 *
 * @param directory the prefix of all the release's files, such as {@code releases/3f81}; unique for each load
 * @param data up to 100 kB that the loader needs to resume
 */
public record LoadRecord(String directory, byte[] data, String baseHash) {
    /** Creates the record of a load without a base, whose {@code baseHash} is empty. */
    public LoadRecord(String directory, byte[] data) {
        this(directory, data, "");
    }
}
