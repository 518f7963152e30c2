package org.skyshard.cluster.registry;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;

/** The persistent list of the workers that have ever registered, with the latest failure domain of each. */
public final class KnownWorkers {
    private static final String WORKERS_PATH = "/cluster/workers";

    /** The failure domains that earlier versions recorded, without their workers. */
    private static final String DOMAINS_PATH = "/cluster/failure-domains";

    private static final String START_TOKENS_PATH = "/cluster/start-tokens";

    private KnownWorkers() {}

    static void recordWorker(MetadataStore store, NodeInfo worker) {
        String path = WORKERS_PATH + "/" + worker.id();
        byte[] domain = worker.failureDomain().getBytes(StandardCharsets.UTF_8);
        Optional<String> formerDomain = readDomain(store, path);
        if (formerDomain.isEmpty()) {
            commitIfApplicable(store, new MetadataOperation.Create(path, domain));
        } else if (!formerDomain.get().equals(worker.failureDomain())) {
            commitIfApplicable(
                    store,
                    new MetadataOperation.Delete(
                            DOMAINS_PATH + "/" + hashDomain(formerDomain.get()), MetadataOperation.ANY_VERSION));
            store.commit(new MetadataOperation.Update(path, domain, MetadataOperation.ANY_VERSION));
        }
    }

    /**
     * Returns the failure domain of each known worker that is not among {@code liveWorkers}. A domain that only an
     * earlier version has recorded stands for its workers, and its name is its ID.
     */
    public static Map<String, String> mapAbsentWorkers(MetadataStore store, List<NodeInfo> liveWorkers) {
        Map<String, String> domainsById = new TreeMap<>();
        for (String id : listAbsentIds(store, liveWorkers)) {
            findDomain(store, id).ifPresent(domain -> domainsById.put(id, domain));
        }
        Set<String> knownHashes = Stream.concat(
                        liveWorkers.stream().map(NodeInfo::failureDomain), domainsById.values().stream())
                .map(KnownWorkers::hashDomain)
                .collect(Collectors.toSet());
        for (String hash : store.listChildren(DOMAINS_PATH)) {
            if (!knownHashes.contains(hash)) {
                readDomain(store, DOMAINS_PATH + "/" + hash).ifPresent(domain -> domainsById.put(domain, domain));
            }
        }
        return domainsById;
    }

    /** Removes a worker unless it is registered, so that writes no longer wait for its failure domain. */
    public static void forgetAbsentWorker(MetadataStore store, String workerId) {
        if (!NodeRegistration.listNodeIds(store).contains(workerId)) {
            commitIfApplicable(
                    store, new MetadataOperation.Delete(WORKERS_PATH + "/" + workerId, MetadataOperation.ANY_VERSION));
            commitIfApplicable(
                    store,
                    new MetadataOperation.Delete(START_TOKENS_PATH + "/" + workerId, MetadataOperation.ANY_VERSION));
        }
    }

    /** Replaces the token that identifies the worker's latest start. */
    public static void recordStartToken(MetadataStore store, String workerId, String token) {
        String path = START_TOKENS_PATH + "/" + workerId;
        byte[] data = token.getBytes(StandardCharsets.UTF_8);
        commitIfApplicable(
                store,
                store.getValue(path).isEmpty()
                        ? new MetadataOperation.Create(path, data)
                        : new MetadataOperation.Update(path, data, MetadataOperation.ANY_VERSION));
    }

    public static Optional<String> findStartToken(MetadataStore store, String workerId) {
        return store.getValue(START_TOKENS_PATH + "/" + workerId)
                .map(value -> new String(value.data(), StandardCharsets.UTF_8));
    }

    /** Returns the IDs of the known workers that are not among {@code liveWorkers}. */
    public static Set<String> listAbsentIds(MetadataStore store, List<NodeInfo> liveWorkers) {
        Set<String> ids = new HashSet<>(store.listChildren(WORKERS_PATH));
        liveWorkers.forEach(worker -> ids.remove(worker.id()));
        return ids;
    }

    /** Returns the failure domain with which the worker last registered. */
    public static Optional<String> findDomain(MetadataStore store, String workerId) {
        return readDomain(store, WORKERS_PATH + "/" + workerId);
    }

    private static Optional<String> readDomain(MetadataStore store, String path) {
        return store.getValue(path).map(value -> new String(value.data(), StandardCharsets.UTF_8));
    }

    private static String hashDomain(String domain) {
        return Hashing.farmHashFingerprint64()
                .hashString(domain, StandardCharsets.UTF_8)
                .toString();
    }

    private static void commitIfApplicable(MetadataStore store, MetadataOperation operation) {
        try {
            store.commit(operation);
        } catch (CommitConflictException _) {
            // The entry already exists, or is already absent.
        }
    }
}
