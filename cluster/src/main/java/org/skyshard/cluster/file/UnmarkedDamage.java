package org.skyshard.cluster.file;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The damaged files of a worker whose markers a read-only or full disk has refused. Once {@link #loadNames} was called, the metadata
 * store keeps them for the next process. Thread-safe.
 */
public final class UnmarkedDamage {
    private static final Logger LOG = LoggerFactory.getLogger(UnmarkedDamage.class);
    private static final String ROOT = "/cluster/damaged-files";

    /** Bounds the members' memory, and the size of the listing. */
    private static final int MAXIMUM_STORED_COUNT = 2000;

    private record Location(MetadataStore metadata, String directory) {}

    private final Set<String> names = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Location location;

    /** Adds the names that earlier processes have stored, and removes those that {@code mayExist} rejects. */
    public UnmarkedDamage loadNames(MetadataStore metadata, String workerId, Predicate<String> mayExist) {
        String directory = ROOT + "/" + workerId;
        location = new Location(metadata, directory);
        for (String child : metadata.listChildren(directory)) {
            String name = URLDecoder.decode(child, StandardCharsets.UTF_8);
            names.add(name);
            if (!mayExist.test(name)) {
                removeFile(name);
            }
        }
        return this;
    }

    public boolean containsFile(String name) {
        return names.contains(name);
    }

    public void addFile(String name) {
        if (names.add(name) && names.size() <= MAXIMUM_STORED_COUNT) {
            commitChange(name, path -> new MetadataOperation.Create(path, new byte[0]));
        }
    }

    public void removeFile(String name) {
        if (names.remove(name)) {
            commitChange(name, path -> new MetadataOperation.Delete(path, MetadataOperation.ANY_VERSION));
        }
    }

    private void commitChange(String name, Function<String, MetadataOperation> operationFactory) {
        Location current = location;
        try {
            if (current != null) {
                current.metadata()
                        .commit(operationFactory.apply(
                                current.directory() + "/" + URLEncoder.encode(name, StandardCharsets.UTF_8)));
            }
        } catch (CommitConflictException _) {
            // The entry already exists, or is already absent.
        } catch (SkyshardException failure) {
            LOG.warn("cannot store the damage state of {} in the metadata: {}", name, failure.getMessage());
        }
    }
}
