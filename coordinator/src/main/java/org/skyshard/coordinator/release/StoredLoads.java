package org.skyshard.coordinator.release;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.StoredLoad;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.ManifestParser;
import org.skyshard.ingest.unit.InputSplits;
import org.skyshard.storage.release.ReleaseManifest;

/** The requests of the running loads in the metadata store, by release name. Thread-safe. */
final class StoredLoads {
    private static final String ROOT = "/loads";
    private static final int FORMAT_VERSION = 1;

    record Entry(StoredLoad load, int version) {}

    private final MetadataStore metadata;

    StoredLoads(MetadataStore metadata) {
        this.metadata = metadata;
    }

    static StoredLoad.Builder encodeOptions(LoadOptions options) {
        StoredLoad.Builder load = StoredLoad.newBuilder().setFormatVersion(FORMAT_VERSION);
        Optional.ofNullable(options.replication()).ifPresent(load::setReplication);
        Optional.ofNullable(options.chunkSize()).ifPresent(load::setChunkSize);
        Optional.ofNullable(options.gridOrder()).ifPresent(load::setGridOrder);
        return load;
    }

    static LoadOptions decodeOptions(StoredLoad load) {
        return new LoadOptions(
                load.hasReplication() ? load.getReplication() : null,
                load.hasChunkSize() ? load.getChunkSize() : null,
                load.hasGridOrder() ? load.getGridOrder() : null);
    }

    /** Reads the manifest of a load of files. */
    static LoadSource createSource(StoredLoad load, ReleaseCatalog catalog, InputWatchdog watchdog) {
        LoadOptions options = decodeOptions(load);
        if (load.hasGenerator()) {
            return new GeneratorSource(load.getRelease(), load.getGenerator(), options);
        }
        AtomicReference<ReleaseManifest> baseManifest = new AtomicReference<>();
        LoadManifest manifest = watchdog.runAccess(
                "reading " + load.getManifestPath() + " or listing its files",
                () -> ManifestParser.parseManifest(
                        Path.of(load.getManifestPath()),
                        (release, baseName) ->
                                baseManifest.updateAndGet(_ -> BaseRelease.findManifest(catalog, release, baseName))));
        if (manifest.derivation() == null) {
            return new FileSource(
                    manifest,
                    ParentRelease.findParent(manifest, catalog),
                    null,
                    options,
                    InputSplits::describeFile,
                    watchdog);
        }
        BaseRelease base = new BaseRelease(catalog, requireNonNull(baseManifest.get()), manifest);
        return new FileSource(manifest, null, base, base.resolveOptions(options), InputSplits::describeFile, watchdog);
    }

    List<Entry> listEntries() {
        return metadata.listChildren(ROOT).stream()
                .flatMap(name -> metadata.getValue(ROOT + "/" + name).stream())
                .map(StoredLoads::parseEntry)
                .toList();
    }

    /** Creates or replaces the entry of the load's release. */
    void putLoad(StoredLoad load) {
        String path = getPath(load);
        while (!commitOperation(
                metadata.getValue(path).isEmpty()
                        ? new MetadataOperation.Create(path, load.toByteArray())
                        : new MetadataOperation.Update(path, load.toByteArray(), MetadataOperation.ANY_VERSION))) {
            metadata.awaitWriteBarrier();
        }
    }

    /** Returns false if the entry has changed since it was read. */
    boolean takeOverLoad(Entry entry, String owner, boolean isCrash) {
        StoredLoad load = entry.load().toBuilder()
                .setOwner(owner)
                .setCrashCount(entry.load().getCrashCount() + (isCrash ? 1 : 0))
                .build();
        return commitOperation(new MetadataOperation.Update(getPath(load), load.toByteArray(), entry.version()));
    }

    /** Leaves an entry that has changed since it was read. */
    void deleteEntry(Entry entry) {
        var _ = commitOperation(new MetadataOperation.Delete(getPath(entry.load()), entry.version()));
    }

    private boolean commitOperation(MetadataOperation operation) {
        try {
            metadata.commit(operation);
            return true;
        } catch (CommitConflictException _) {
            return false;
        }
    }

    private static String getPath(StoredLoad load) {
        return ROOT + "/" + load.getRelease();
    }

    static Entry parseEntry(VersionedValue value) {
        try {
            StoredLoad load = StoredLoad.parseFrom(value.data());
            if (load.getFormatVersion() != FORMAT_VERSION) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        "a stored load has format version " + load.getFormatVersion() + ", expected " + FORMAT_VERSION);
            }
            return new Entry(load, value.version());
        } catch (InvalidProtocolBufferException e) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "a stored load is malformed", e);
        }
    }
}
