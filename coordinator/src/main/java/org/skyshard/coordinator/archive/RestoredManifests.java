package org.skyshard.coordinator.archive;

import com.google.protobuf.Descriptors;
import com.google.protobuf.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.archive.ArchiveKeys;
import org.skyshard.cluster.release.BaseUnits;
import org.skyshard.storage.proto.BaseEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.ManifestEntry;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.StoredFile;

/** Derives the manifest of a restored release from the archived one. Only directories and the references to other releases differ. */
public final class RestoredManifests {
    private RestoredManifests() {}

    /** Returns whether {@code base} has a file that a restore of {@code archived} can share. */
    public static boolean sharesFiles(ReleaseManifest archived, ReleaseManifest base) {
        return !mapSharedFiles(archived, base).isEmpty();
    }

    /**
     * @param directory that of the restore, whose name ends with the {@linkplain ArchiveKeys#createDirectorySuffix suffix} for the origin of the archived lineage
     * @param base a version in this cluster, whose files are not restored again
     * @param parentHash the manifest hash, in this cluster, of the parent of a value-added catalog
     */
    public static ReleaseManifest relocateManifest(
            ReleaseManifest archived, String directory, @Nullable ReleaseManifest base, String parentHash) {
        Map<String, String> sharedNames = base == null ? Map.of() : mapSharedFiles(archived, base);
        String lineage = base == null ? directory : base.getLineage();
        UnaryOperator<FileEntry> relocator = file -> {
            String archivedName = archived.toStoredFile(file).name();
            String sharedName = sharedNames.get(archivedName);
            String fileDirectory = sharedName != null
                    ? getDirectory(sharedName, file)
                    : ArchiveKeys.getRestoredDirectory(
                            directory, ArchiveKeys.getOrigin(getDirectory(archivedName, file)));
            return file.toBuilder()
                    .setDirectory(fileDirectory.equals(lineage) ? "" : fileDirectory)
                    .build();
        };
        ManifestEntry.Builder entry = ((ManifestEntry) replaceFiles(archived.getEntry(), relocator))
                .toBuilder()
                        .setDirectory(directory)
                        .setOriginHash(archived.getOriginHash())
                        .clearChunks();
        IntStream.range(0, archived.getChunkCount())
                .forEach(chunk -> entry.addChunks(
                        replaceFiles(archived.getChunk(chunk), relocator).toByteString()));
        if (entry.hasParent()) {
            entry.getParentBuilder().setManifestHash(parentHash);
        }
        if (base != null) {
            long sharedReplicatedCount = archived.getReplicatedFiles().stream()
                    .filter(file -> sharedNames.containsKey(file.name()))
                    .count();
            entry.setFormatVersion(ReleaseManifest.LATEST_FORMAT_VERSION)
                    .setBase(BaseEntry.newBuilder()
                            .setName(base.getName())
                            .setManifestHash(base.getHash())
                            .setLineage(lineage)
                            .setSharesUnits(sharedNames.size() > sharedReplicatedCount));
        } else if (entry.hasBase()) {
            // Later derived loads check more if their base was itself derived.
            entry.setBase(BaseEntry.newBuilder().setLineage(lineage));
        }
        return ReleaseManifest.parse(entry.build().toByteArray());
    }

    /** Returns the name in {@code base} of each archived file that it stores on the workers of the corresponding unit. */
    private static Map<String, String> mapSharedFiles(ReleaseManifest archived, ReleaseManifest base) {
        Map<String, String> sharedNames = new HashMap<>();
        addSharedFiles(archived.getReplicatedFiles(), base.getReplicatedFiles(), sharedNames);
        int[] baseUnits = BaseUnits.mapUnits(base, archived);
        for (int unit = 0; unit < baseUnits.length; unit++) {
            addSharedFiles(archived.getUnitFiles(unit), base.getUnitFiles(baseUnits[unit]), sharedNames);
        }
        return sharedNames;
    }

    private static void addSharedFiles(
            List<StoredFile> files, List<StoredFile> baseFiles, Map<String, String> sharedNames) {
        Map<StoredFile, String> baseNames =
                baseFiles.stream().collect(Collectors.toMap(RestoredManifests::toArchivedFile, StoredFile::name));
        files.forEach(file -> Optional.ofNullable(baseNames.get(toArchivedFile(file)))
                .ifPresent(name -> sharedNames.put(file.name(), name)));
    }

    private static StoredFile toArchivedFile(StoredFile file) {
        return new StoredFile(ArchiveKeys.getKey(file.name()), file.size(), file.checksum());
    }

    private static String getDirectory(String storedName, FileEntry file) {
        return storedName.substring(0, storedName.length() - file.getName().length() - 1);
    }

    /** Visits the fields by reflection, so that it also finds the files of fields that are added later. */
    private static Message replaceFiles(Message message, UnaryOperator<FileEntry> replacer) {
        if (message instanceof FileEntry file && file.getPartsCount() == 0) {
            return file.getName().isEmpty() ? file : replacer.apply(file);
        }
        Message.Builder builder = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (field.getJavaType() == Descriptors.FieldDescriptor.JavaType.MESSAGE) {
                builder.setField(
                        field,
                        value instanceof List<?> elements
                                ? elements.stream()
                                        .map(element -> replaceFiles((Message) element, replacer))
                                        .toList()
                                : replaceFiles((Message) value, replacer));
            }
        });
        return builder.build();
    }
}
