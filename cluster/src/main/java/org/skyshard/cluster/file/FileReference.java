package org.skyshard.cluster.file;

import java.util.List;
import org.skyshard.cluster.proto.FileReferenceMessage;

/** A replicated file and the IDs of the workers that hold it. It can be stored as bytes, or as JSON with Jackson. */
public record FileReference(FileInfo file, List<String> holderIds) {
    public FileReference {
        holderIds = List.copyOf(holderIds);
    }

    public static FileReference fromMessage(FileReferenceMessage message) {
        return new FileReference(FileInfo.fromMessage(message), message.getHolderIdsList());
    }

    public FileReferenceMessage toMessage() {
        return file.toMessage().toBuilder().addAllHolderIds(holderIds).build();
    }
}
