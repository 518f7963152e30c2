package org.skyshard.exchange.partial;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.protocol.Frames;
import org.skyshard.exchange.protocol.Partial;

/** A transfer from another node. A failure of the call is attributed to the contact, and a relayed one to its source. */
final class RemoteFrames implements FrameStream {
    private static final int READ_TIMEOUT_SECONDS = 15;

    private final Transfer transfer;
    private final BlockingClientCall<?, Frames> call;
    private Partial source;

    RemoteFrames(Transfer transfer, BlockingClientCall<?, Frames> call) {
        this.transfer = transfer;
        this.call = call;
        this.source = transfer.contact();
    }

    @Override
    public @Nullable ByteString readFrames() {
        source = transfer.contact();
        Frames frames = readMessage();
        if (frames == null) {
            return null;
        }
        source = transfer.partials().get(frames.getPartialIndex());
        if (frames.hasFailure()) {
            throw Failures.toException(frames.getFailure());
        }
        return frames.getData();
    }

    @Nullable
    Frames readMessage() {
        // A relay needs time to report the timeout of its own read.
        int timeoutSeconds = transfer.isRelayed() ? 2 * READ_TIMEOUT_SECONDS : READ_TIMEOUT_SECONDS;
        try {
            return call.read(timeoutSeconds, TimeUnit.SECONDS);
        } catch (TimeoutException e) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "no data arrived for " + timeoutSeconds + " s", e);
        } catch (StatusException | InterruptedException e) {
            throw RpcErrors.toSkyshardException(e);
        }
    }

    @Override
    public Partial getSource() {
        return source;
    }

    @Override
    public void close() {
        call.cancel("the reader was closed", null);
    }
}
