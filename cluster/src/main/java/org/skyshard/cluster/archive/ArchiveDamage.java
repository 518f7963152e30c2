package org.skyshard.cluster.archive;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.Predicate;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;

/**
 * The archived objects that have failed their checksums, in the metadata store. A listing shows the missing ones. An entry only makes each check read the
 * object again, and is removed once that is intact. Thread-safe.
 */
public record ArchiveDamage(MetadataStore metadata, String url) {
    /** Bounds the metadata. */
    private static final int MAXIMUM_ENTRY_COUNT = 1000;

    /** Returns a snapshot that accepts the keys of the damaged objects. It accepts all if some damage may not have been recorded. */
    public Predicate<String> readKeys() {
        Set<String> entries = Set.copyOf(metadata.listChildren(getDirectory()));
        return key -> !entries.isEmpty() && (entries.size() >= MAXIMUM_ENTRY_COUNT || entries.contains(hashText(key)));
    }

    boolean containsKey(String key) {
        return metadata.getValue(getDirectory() + "/" + hashText(key)).isPresent();
    }

    void updateKey(String key, boolean isDamaged) {
        String path = getDirectory() + "/" + hashText(key);
        try {
            if (containsKey(key) != isDamaged
                    && (!isDamaged || metadata.listChildren(getDirectory()).size() < MAXIMUM_ENTRY_COUNT)) {
                metadata.commit(
                        isDamaged
                                ? new MetadataOperation.Create(path, new byte[0])
                                : new MetadataOperation.Delete(path, MetadataOperation.ANY_VERSION));
            }
        } catch (CommitConflictException _) {
            // Another worker has made the change.
        }
    }

    private String getDirectory() {
        return "/releases/archive-damage/" + hashText(url);
    }

    private static String hashText(String text) {
        return Hashing.sha256()
                .hashString(text, StandardCharsets.UTF_8)
                .toString()
                .substring(0, 32);
    }
}
