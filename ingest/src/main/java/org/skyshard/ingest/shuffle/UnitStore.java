package org.skyshard.ingest.shuffle;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.proto.Block;
import org.skyshard.ingest.proto.FetchRequest;
import org.skyshard.ingest.proto.FetchResponse;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.UnitResult;

/**
 * The finished units on one worker, named by their fingerprints. A damaged unit is deleted when it is found, so the next
 * attempt reruns it. Thread-safe.
 */
public final class UnitStore {
    /** Holds a directory for each release name. It is outside the release, so that a corrected load can reuse it. */
    public static final String ROOT = "loads";

    private static final int PAGE_BYTES = 1 << 20;

    private final FileStore files;

    public UnitStore(FileStore files) {
        this.files = files;
    }

    public static String getPrefix(String release) {
        return ROOT + "/" + release;
    }

    public static String getUnitsPrefix(String release) {
        return getPrefix(release) + "/units";
    }

    public List<Long> listUnits(PhaseKey key) {
        return files.listDirectory(getPhasePrefix(key)).stream()
                .map(HexFormat::fromHexDigitsToLong)
                .toList();
    }

    public void addOutput(Path temporaryPath, PhaseKey key, long fingerprint) throws IOException {
        files.moveFile(temporaryPath, getName(key, fingerprint));
    }

    public Path resolvePath(PhaseKey key, long fingerprint) {
        return files.resolvePath(getName(key, fingerprint));
    }

    public void deleteUnit(PhaseKey key, long fingerprint) {
        files.deleteByPrefix(getName(key, fingerprint));
    }

    /** Returns null unless the unit has finished here and its result is intact. */
    public @Nullable UnitResult findResult(PhaseKey key, long fingerprint) {
        try (UnitFile file = openFile(key, fingerprint)) {
            return file.readResult();
        } catch (IOException e) {
            return null;
        }
    }

    public FetchResponse fetchBlocks(FetchRequest request) {
        FetchResponse.Builder response = FetchResponse.newBuilder();
        long byteCount = 0;
        int slot = request.getFirstSlot();
        for (int index = request.getFirstIndex(); index < request.getFingerprintsCount(); index++) {
            long fingerprint = request.getFingerprints(index);
            slot = slot == 0 ? UnitFile.getFirstSlot(request.getPartition()) : slot;
            try (UnitFile file = openFile(request.getKey(), fingerprint)) {
                while (slot != 0) {
                    if (byteCount >= PAGE_BYTES) {
                        return response.setNextIndex(index).setNextSlot(slot).build();
                    }
                    UnitFile.Entry entry = file.readEntry(slot);

                    if (entry.length() > 0) {

                        response.addBlocks(Block.newBuilder()
                                .setUnitIndex(index)
                                .setRows(UnsafeByteOperations.unsafeWrap(file.readData(entry)))
                                .setChecksum(entry.checksum()));
                    }
                    byteCount += entry.length();
                    slot = entry.nextSlot();
                }
            } catch (IOException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw new UncheckedIOException(e);
                }
                deleteUnit(request.getKey(), fingerprint);
                throw new SkyshardException(
                        ErrorCode.CORRUPT_DATA,
                        "cannot read the shuffle file " + getName(request.getKey(), fingerprint) + ": " + e,
                        e);
            }
        }
        return response.build();
    }

    private UnitFile openFile(PhaseKey key, long fingerprint) throws IOException {
        return new UnitFile(resolvePath(key, fingerprint), fingerprint);
    }

    private static String getName(PhaseKey key, long fingerprint) {
        return getPhasePrefix(key) + "/" + HexFormat.of().toHexDigits(fingerprint);
    }

    private static String getPhasePrefix(PhaseKey key) {
        return getUnitsPrefix(key.getRelease()) + "/" + key.getPhase().name().toLowerCase(Locale.ROOT);
    }
}
