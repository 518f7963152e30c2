package org.skyshard.executor.model;

import com.google.common.collect.MapMaker;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Operation;

/**
 * The models that running fragments have loaded. Queries share their expressions, so a call names its model only by the hash of its
 * file, which loading verifies. The node's {@link DimensionCache} owns each model and accounts for its memory.
 */
public final class LoadedModels {
    private static final ConcurrentMap<String, Model> MODELS_BY_HASH =
            new MapMaker().weakValues().makeMap();

    private LoadedModels() {}

    /** Makes the context's models available until {@code lease} is closed. */
    public static void acquireModels(FragmentContext context, DimensionCache.Lease lease) {
        for (String hash : context.listModels()) {
            if (lease.acquireValue(hash, Model.class, tryResize -> loadModel(context, hash, tryResize)) == null) {
                throw createMemoryError(context, 0);
            }
        }
    }

    /** @param nanosPerRow an estimate */
    public static Operation createOperation(String hash, long nanosPerRow, DataType type) {
        Kernel kernel = (features, rowCount, output) -> {
            Model model =
                    Objects.requireNonNull(MODELS_BY_HASH.get(hash), () -> "the model " + hash + " is not loaded");
            return type.isArray()
                    ? model.predictArrays(features, rowCount, output)
                    : model.predictValues(features, rowCount, output);
        };
        return new Operation(kernel, type, Math.max(Operation.SCALAR_NANOS, (double) nanosPerRow));
    }

    private static Model loadModel(FragmentContext context, String hash, LongPredicate tryResize) {
        LongConsumer reservation = byteCount -> {
            if (!tryResize.test(byteCount)) {
                throw createMemoryError(context, byteCount);
            }
        };
        Model model = Model.compileFile(readFile(context, hash, reservation), reservation);
        if (!model.getSignature().hash().equals(hash)) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA,
                    "a model's file has the SHA-256 " + model.getSignature().hash() + ", expected " + hash);
        }
        reservation.accept(model.getRetainedBytes());
        return Objects.requireNonNullElse(MODELS_BY_HASH.putIfAbsent(hash, model), model);
    }

    private static byte[] readFile(FragmentContext context, String hash, LongConsumer reservation) {
        List<byte[]> pieces = new ArrayList<>();
        long byteCount = 0;
        try (BatchSource rows = context.openModel(hash)) {
            for (Batch batch; (batch = rows.readBatch()) != null; ) {
                context.checkCancelled();
                BytesColumn column = (BytesColumn) batch.getColumn(0);
                for (int row = 0; row < batch.rowCount(); row++) {
                    byteCount += column.getLength(row);
                    reservation.accept(2 * byteCount);
                    pieces.add(Objects.requireNonNull(column.copyBytes(row)).array());
                }
            }
        }
        return Bytes.concat(pieces.toArray(byte[][]::new));
    }

    private static SkyshardException createMemoryError(FragmentContext context, long byteCount) {
        long limit = context.getDimensionCache().getLimitBytes();
        return byteCount > limit
                ? new SkyshardException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "loading a model needs more than the " + limit
                                + " bytes that a node's heap allows; use a smaller model")
                : new SkyshardException(
                        ErrorCode.RESOURCE_EXHAUSTED, "other queries hold the memory that a model needs");
    }
}
