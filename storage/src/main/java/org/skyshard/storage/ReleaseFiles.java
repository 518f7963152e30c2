package org.skyshard.storage;

import java.util.List;
import org.skyshard.common.schema.TableSchema;

/** Names and writes the files of a release. */
public final class ReleaseFiles {
    private ReleaseFiles() {}

    public static StoredFile toStoredFile(String directory, FileEntry file) {
        return new StoredFile(directory + "/" + file.getName(), file.getSize(), file.getChecksum());
    }

    static int findTable(List<TableSchema> tables, String name) {
        for (int index = 0; index < tables.size(); index++) {
            if (tables.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new IllegalArgumentException("unknown table " + name);
    }
}
