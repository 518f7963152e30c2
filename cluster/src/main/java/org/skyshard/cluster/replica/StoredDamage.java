package org.skyshard.cluster.replica;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import org.skyshard.cluster.file.UnmarkedDamage;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a worker's {@link UnmarkedDamage} in the metadata store. Thread-safe. */
public final class StoredDamage implements UnmarkedDamage.NameStore {
    private static final Logger LOG = LoggerFactory.getLogger(StoredDamage.class);
    private static final String ROOT = "/cluster/damaged-files";

    private final MetadataStore metadata;
    private final String directory;

    public StoredDamage(MetadataStore metadata, String workerId) {
        this.metadata = metadata;
        this.directory = ROOT + "/" + workerId;
    }

    @Override
    public Collection<String> listNames() {
        return metadata.listChildren(directory).stream()
                .map(child -> URLDecoder.decode(child, StandardCharsets.UTF_8))
                .toList();
    }

    @Override
    public void addName(String name) {
        commitChange(name, new MetadataOperation.Create(getPath(name), new byte[0]));
    }

    @Override
    public void removeName(String name) {
        commitChange(name, new MetadataOperation.Delete(getPath(name), MetadataOperation.ANY_VERSION));
    }

    private String getPath(String name) {
        return directory + "/" + URLEncoder.encode(name, StandardCharsets.UTF_8);
    }

    private void commitChange(String name, MetadataOperation operation) {
        try {
            metadata.commit(operation);
        } catch (CommitConflictException _) {
            // The entry already exists, or is already absent.
        } catch (SkyshardException failure) {
            LOG.warn("cannot store the damage state of {} in the metadata: {}", name, failure.getMessage());
        }
    }
}
