package org.skyshard.tap.http;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.http.MultiPartConfig;
import org.eclipse.jetty.http.MultiPartFormData;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Promise;
import org.eclipse.jetty.util.thread.Invocable;
import org.skyshard.cluster.rpc.DiskBoundCalls;

/** Accesses the files of a multipart body on platform threads, since a slow disk would occupy the carriers that lookups need. */
final class StoredParts {
    private StoredParts() {}

    /** Blocks until the body has been stored. No platform thread waits for the client. */
    static MultiPartFormData.Parts receiveParts(Request request, String contentType, MultiPartConfig config) {
        Request body = new Request.Wrapper(request) {
            @Override
            public void demand(Runnable parser) {
                super.demand(Invocable.from(
                        Invocable.InvocationType.NON_BLOCKING, () -> DiskBoundCalls.startAction(parser)));
            }
        };
        CompletableFuture<MultiPartFormData.Parts> parts = new CompletableFuture<>();
        DiskBoundCalls.startAction(() -> {
            try {
                MultiPartFormData.onParts(body, request, contentType, config, Promise.Invocable.toPromise(parts));
            } catch (RuntimeException | Error failure) {
                parts.completeExceptionally(failure);
            }
        });
        return parts.join();
    }

    static ByteBuffer readPart(MultiPart.Part part) throws IOException {
        return part instanceof MultiPart.PathPart
                ? DiskBoundCalls.executeCall(() -> Content.Source.asByteBuffer(part.createContentSource()))
                : Content.Source.asByteBuffer(part.createContentSource());
    }

    /** Returns once the parts' files are deleted. */
    static void closeParts(MultiPartFormData.Parts parts) {
        if (Streams.stream(parts).anyMatch(MultiPart.PathPart.class::isInstance)) {
            CompletableFuture.runAsync(parts::close, DiskBoundCalls::startAction)
                    .join();
        } else {
            parts.close();
        }
    }
}
