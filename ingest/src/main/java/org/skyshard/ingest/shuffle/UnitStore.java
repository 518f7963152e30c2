package org.skyshard.ingest.shuffle;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.UnitSets;
import org.skyshard.ingest.proto.Block;
import org.skyshard.ingest.proto.FetchRequest;
import org.skyshard.ingest.proto.FetchResponse;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.UnitResult;

/** The finished units on one worker. A damaged unit is deleted when it is found, so the next attempt reruns it. */
public final class UnitStore {
    private static final int PAGE_BYTES = 4 << 20;

    private final FileStore files;

    public UnitStore(FileStore files) {
        this.files = files;
    }

    /** Returns the prefix of a load's temporary files. It is inside the release's directory, which a drop deletes. */
    public static String getStagingPrefix(String releaseDirectory) {
        return releaseDirectory + "/.staging";
    }

    public RoaringBitmap listUnits(PhaseKey key) {
        return RoaringBitmap.bitmapOf(files.listDirectory(getPhasePrefix(key)).stream()
                .mapToInt(Integer::parseInt)
                .toArray());
    }

    public UnitFileWriter createWriter(PhaseKey key, int unit) throws IOException {
        return new UnitFileWriter(files.createTemporaryPath(), files.resolvePath(getName(key, unit)));
    }

    /** Returns null unless the unit has finished here and its result is intact. */
    public @Nullable UnitResult findResult(PhaseKey key, int unit) {
        try (UnitFile file = new UnitFile(files.resolvePath(getName(key, unit)))) {
            return file.readResult();
        } catch (IOException e) {
            return null;
        }
    }

    public FetchResponse fetchBlocks(FetchRequest request) {
        FetchResponse.Builder response = FetchResponse.newBuilder();
        long byteCount = 0;
        for (int unit : UnitSets.decode(request.getUnits())) {
            if (unit < request.getFirstUnit()) {
                continue;
            }
            String name = getName(request.getKey(), unit);
            try (UnitFile file = new UnitFile(files.resolvePath(name))) {
                int firstIndex = file.findFirstBlock(request.getPartition());
                int skippedCount = unit == request.getFirstUnit() ? request.getFirstBlock() : 0;
                for (Block block;
                        (block = file.readBlock(firstIndex + skippedCount, request.getPartition())) != null; ) {
                    response.addBlocks(block);
                    skippedCount++;
                    byteCount += block.getBatch().size();
                    if (byteCount >= PAGE_BYTES) {
                        return response.setHasMore(true)
                                .setNextUnit(unit)
                                .setNextBlock(skippedCount)
                                .build();
                    }
                }
            } catch (ClosedByInterruptException e) {
                throw new UncheckedIOException(e);
            } catch (IOException e) {
                files.deleteByPrefix(name);
                throw new SkyshardException(
                        ErrorCode.CORRUPT_DATA, "cannot read the shuffle file " + name + ": " + e, e);
            }
        }
        return response.build();
    }

    private static String getName(PhaseKey key, int unit) {
        return getPhasePrefix(key) + "/" + unit;
    }

    private static String getPhasePrefix(PhaseKey key) {
        return getStagingPrefix(key.getDirectory()) + "/"
                + key.getPhase().name().toLowerCase(Locale.ROOT);
    }
}
