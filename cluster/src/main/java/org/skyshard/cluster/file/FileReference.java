package org.skyshard.cluster.file;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** A replicated file and the IDs of the workers that hold it. It can be stored as bytes, or as JSON with Jackson. */
public record FileReference(FileInfo file, List<String> holderIds) {
    public FileReference {
        holderIds = List.copyOf(holderIds);
    }

    public static FileReference parseBytes(byte[] bytes) {
        try {
            return fromMessage(FileReferenceMessage.parseFrom(bytes));
        } catch (InvalidProtocolBufferException failure) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "malformed file reference", failure);
        }
    }

    public static FileReference fromMessage(FileReferenceMessage message) {
        return new FileReference(FileInfo.fromMessage(message), message.getHolderIdsList());
    }

    public byte[] toBytes() {
        return toMessage().toByteArray();
    }

    public FileReferenceMessage toMessage() {
        return file.toMessage().toBuilder().addAllHolderIds(holderIds).build();
    }
}
