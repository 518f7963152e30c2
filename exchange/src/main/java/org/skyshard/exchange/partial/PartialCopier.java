package org.skyshard.exchange.partial;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.skyshard.exchange.protocol.Frames;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.ReadPartialsRequest;
import org.skyshard.executor.api.FrameCodec;

/** Both ends of the transfer that makes a replica of a partial, with one file for each of the original's. */
public final class PartialCopier {
    private PartialCopier() {}

    static Iterator<Frames> readFiles(QueryScopes scopes, ReadPartialsRequest request) {
        return Iterators.concat(Iterators.transform(
                Partials.listFileNames(request.getPartials(0)).iterator(),
                name -> scopes.readFile(request.getQueryId(), name, PartialFile::readExtents)));
    }

    /** Returns the new replica. */
    public static Partial copyPartial(
            QueryScope scope, Partial partial, PartialFetcher fetcher, Runnable cancellationCheck) {
        scope.checkRoomForReplica(partial.getByteCount());
        List<Partial> copies = new ArrayList<>();
        try (RemoteFrames source = fetcher.openRemote(
                new Transfer(List.of(partial), partial),
                ReadPartialsRequest.newBuilder().setQueryId(scope.queryId).setWholeFiles(true))) {
            for (int fileCount = Partials.listFileNames(partial).size(); copies.size() < fileCount; ) {
                try (PartialWriter writer = new PartialWriter(scope, partial.getPartitionCount(), false)) {
                    Frames frames = Objects.requireNonNull(source.readMessage());
                    for (; !frames.hasCompletedFile(); frames = Objects.requireNonNull(source.readMessage())) {
                        cancellationCheck.run();
                        FrameCodec.verifyFrames(frames.getData().asReadOnlyByteBuffer());
                        writer.writeFrames(frames.getPartition(), frames.getData(), 0, 0);
                    }
                    copies.add(writer.seal(frames.getCompletedFile().toBuilder(), 0)
                            .build());
                }
            }
        }
        return copies.stream().reduce(Partials::mergePartials).orElseThrow();
    }
}
