package org.skyshard.coordinator.archive;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.archive.ArchiveKeys;
import org.skyshard.cluster.archive.ArchiveStore;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.release.CatalogSnapshot;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.ArchiveDescriptor;
import org.skyshard.storage.release.ReleaseManifest;

/** The descriptors and manifests of the releases under one URL. A missing or damaged one is CORRUPT_DATA. Thread-safe. */
public final class ArchiveCatalog {
    private static final int FORMAT_VERSION = 1;
    private static final String DESCRIPTOR_DIRECTORY = "releases";
    private static final String MANIFEST_DIRECTORY = "manifests";
    private static final Pattern DESCRIPTOR_KEY =
            Pattern.compile(DESCRIPTOR_DIRECTORY + "/([^/]+)\\.(\\p{XDigit}{64})");
    private static final int HASH_BYTES = 32;

    private final ArchiveStore store;

    public ArchiveCatalog(@Nullable String url) {
        store = ArchiveStore.openStore(Strings.nullToEmpty(url));
    }

    public String getUrl() {
        return store.getUrl();
    }

    /** Fails if the store cannot be listed. */
    void checkAccess() {
        var _ = listObjects(DESCRIPTOR_DIRECTORY);
    }

    Map<String, ArchiveStore.ObjectState> listFiles() {
        return listObjects(ArchiveKeys.FILES_DIRECTORY);
    }

    /** Returns the releases whose name or origin hash {@code isSelected} accepts, oldest first. Of those with one name, it has only the newest. */
    List<ArchiveDescriptor> listDescriptors(Predicate<String> isSelected) {
        return listObjects(DESCRIPTOR_DIRECTORY).keySet().stream()
                .map(DESCRIPTOR_KEY::matcher)
                .filter(key -> key.matches() && (isSelected.test(key.group(1)) || isSelected.test(key.group(2))))
                .map(key -> readDescriptor(key.group(1), key.group(2)))
                .collect(Collectors.toMap(
                        ArchiveDescriptor::getName,
                        descriptor -> descriptor,
                        BinaryOperator.maxBy(Comparator.comparingLong(ArchiveDescriptor::getStagedAtMillis))))
                .values()
                .stream()
                .sorted(Comparator.comparingLong(ArchiveDescriptor::getStagedAtMillis)
                        .thenComparing(ArchiveDescriptor::getName))
                .toList();
    }

    public ArchiveDescriptor readDescriptor(String name, String originHash) {
        String key = getDescriptorKey(name, originHash);
        byte[] data = readBytes(key);
        int length = Math.max(0, data.length - HASH_BYTES);
        if (!Arrays.equals(
                Hashing.sha256().hashBytes(data, 0, length).asBytes(), Arrays.copyOfRange(data, length, data.length))) {
            throw createDamageError(key, "damaged");
        }
        ArchiveDescriptor descriptor;
        try {
            descriptor = ArchiveDescriptor.parser().parseFrom(data, 0, length);
        } catch (InvalidProtocolBufferException _) {
            throw createDamageError(key, "damaged");
        }
        if (descriptor.getFormatVersion() != FORMAT_VERSION) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    getUrl() + "/" + key + " has format version " + descriptor.getFormatVersion() + ", expected "
                            + FORMAT_VERSION);
        }
        if (!descriptor.getName().equals(name) || !descriptor.getOriginHash().equals(originHash)) {
            throw createDamageError(key, "that of another release");
        }
        return descriptor;
    }

    public ReleaseManifest readManifest(ArchiveDescriptor descriptor) {
        return ReleaseManifest.parse(readManifestBytes(descriptor.getManifestHash()));
    }

    byte[] readManifestBytes(String manifestHash) {
        String key = MANIFEST_DIRECTORY + "/" + manifestHash;
        byte[] data = readBytes(key);
        if (!Hashing.sha256().hashBytes(data).toString().equals(manifestHash)) {
            throw createDamageError(key, "damaged");
        }
        return data;
    }

    /**
     * Writes the manifest and the descriptor of {@code release}, and reads both back. An intact descriptor keeps its manifest and its time, since
     * {@code release} may have been restored from it.
     */
    void writeRelease(CatalogSnapshot snapshot, ReleaseRecord release, ReleaseManifest manifest) {
        ArchiveDescriptor.Builder descriptor;
        try {
            descriptor = readDescriptor(release.getName(), manifest.getOriginHash()).toBuilder();
            var _ = readManifestBytes(descriptor.getManifestHash());
        } catch (SkyshardException failure) {
            if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
                throw failure;
            }
            // A manifest of another version of Skyshard may be serialized with other bytes than those of its hash.
            byte[] manifestData = manifest.getEntry().toBuilder()
                    .setOriginHash(manifest.getOriginHash())
                    .build()
                    .toByteArray();
            String manifestHash = Hashing.sha256().hashBytes(manifestData).toString();
            writeBytes(MANIFEST_DIRECTORY + "/" + manifestHash, manifestData);
            var _ = readManifestBytes(manifestHash);
            descriptor = ArchiveDescriptor.newBuilder()
                    .setFormatVersion(FORMAT_VERSION)
                    .setName(release.getName())
                    .setOriginHash(manifest.getOriginHash())
                    .setManifestHash(manifestHash)
                    .setStagedAtMillis(release.getStagedAtMillis())
                    .setExternal(release.getExternal());
        }
        ReleaseRecord parent = snapshot.findByHash(release.getParentHash()).orElse(ReleaseRecord.getDefaultInstance());
        byte[] data = descriptor
                .clearReaders()
                .addAllReaders(release.getReadersList())
                .setParentName(parent.getName())
                .setParentOriginHash(CatalogSnapshot.getOriginHash(parent))
                .setParentUrl(parent.getArchive().getUrl())
                .build()
                .toByteArray();
        writeBytes(
                getDescriptorKey(release.getName(), manifest.getOriginHash()),
                Bytes.concat(data, Hashing.sha256().hashBytes(data).asBytes()));
        var _ = readDescriptor(release.getName(), manifest.getOriginHash());
    }

    private static String getDescriptorKey(String name, String originHash) {
        return DESCRIPTOR_DIRECTORY + "/" + name + "." + originHash;
    }

    private Map<String, ArchiveStore.ObjectState> listObjects(String directory) {
        try {
            return store.listObjects(directory);
        } catch (IOException failure) {
            throw store.convertFailure(failure);
        }
    }

    private byte[] readBytes(String key) {
        try {
            return store.readBytes(key);
        } catch (NoSuchFileException _) {
            throw createDamageError(key, "missing");
        } catch (IOException failure) {
            throw store.convertFailure(failure);
        }
    }

    private void writeBytes(String key, byte[] data) {
        try {
            store.writeBytes(key, data);
        } catch (IOException failure) {
            throw store.convertFailure(failure);
        }
    }

    private SkyshardException createDamageError(String key, String state) {
        return new SkyshardException(
                ErrorCode.CORRUPT_DATA, "the archived file " + getUrl() + "/" + key + " is " + state);
    }
}
