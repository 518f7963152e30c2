package org.skyshard.coordinator.job;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.partial.FrameCodec;

/** Streams the parts of a stored result. */
final class ResultReader implements BatchSource {
    private final ReplicatedFiles files;
    private final Iterator<FileReferenceMessage> parts;
    private InputStream input = InputStream.nullInputStream();

    ResultReader(ReplicatedFiles files, List<FileReferenceMessage> parts) {
        this.files = files;
        this.parts = parts.iterator();
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = FrameCodec.readFrame(input);
        while (batch == null && parts.hasNext()) {
            close();
            input = files.openFile(FileReference.fromMessage(parts.next()));
            batch = FrameCodec.readFrame(input);
        }
        return batch;
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
