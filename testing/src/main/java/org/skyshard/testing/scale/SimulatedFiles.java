package org.skyshard.testing.scale;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.proto.CopyFileRequest;
import org.skyshard.cluster.proto.DeleteFilesRequest;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.FileServiceGrpc;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.proto.VerifyFileRequest;
import org.skyshard.cluster.proto.VerifyFileResponse;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The file service of all simulated workers. It keeps one copy of each file in memory, and never loses one. */
final class SimulatedFiles extends FileServiceGrpc.FileServiceImplBase {
    private final NavigableMap<String, List<FileBlock>> blocksByName = new ConcurrentSkipListMap<>();
    private final Counters counters;

    SimulatedFiles(Counters counters) {
        this.counters = counters;
    }

    @Override
    public StreamObserver<FileBlock> putFile(StreamObserver<FileReferenceMessage> observer) {
        List<FileBlock> blocks = new ArrayList<>();
        return new StreamObserver<>() {
            @Override
            public void onNext(FileBlock block) {
                blocks.add(block);
            }

            @Override
            public void onError(Throwable failure) {}

            @Override
            public void onCompleted() {
                RpcErrors.sendResponse(observer, () -> storeFile(blocks));
            }
        };
    }

    @Override
    public void putUnreferencedFile(FileBlock block, StreamObserver<FileReferenceMessage> observer) {
        RpcErrors.sendResponse(observer, () -> storeFile(List.of(block)));
    }

    FileReferenceMessage storeFile(List<FileBlock> blocks) {
        String name = blocks.getFirst().getName();
        CRC32C checksum = new CRC32C();
        blocks.forEach(block -> checksum.update(block.getData().asReadOnlyByteBuffer()));
        long byteCount =
                blocks.stream().mapToLong(block -> block.getData().size()).sum();
        counters.getCounter(name.contains("/checkpoint") ? "checkpoint_bytes" : "other_file_bytes")
                .add(byteCount);
        blocksByName.put(name, blocks);
        return new FileInfo(name, byteCount, (int) checksum.getValue()).toMessage();
    }

    @Override
    public void readFile(ReadFileRequest request, StreamObserver<FileBlock> observer) {
        List<FileBlock> blocks = blocksByName.get(request.getName());
        if (blocks == null) {
            observer.onError(RpcErrors.toStatusException(
                    new SkyshardException(ErrorCode.CORRUPT_DATA, "file " + request.getName() + " is missing")));
            return;
        }
        // A reader resumes only at the end of a block that it has received.
        long offset = 0;
        for (FileBlock block : blocks) {
            if (offset >= request.getOffset()) {
                observer.onNext(block);
            }
            offset += block.getData().size();
        }
        observer.onCompleted();
    }

    @Override
    public void copyFile(CopyFileRequest request, StreamObserver<EmptyMessage> observer) {
        counters.getCounter("file_copies").increment();
        RpcErrors.sendResponse(observer, EmptyMessage::getDefaultInstance);
    }

    @Override
    public void verifyFile(VerifyFileRequest request, StreamObserver<VerifyFileResponse> observer) {
        counters.getCounter("file_verifications").increment();
        RpcErrors.sendResponse(
                observer, () -> VerifyFileResponse.newBuilder().setIntact(true).build());
    }

    @Override
    public void deleteFiles(DeleteFilesRequest request, StreamObserver<EmptyMessage> observer) {
        counters.getCounter("file_deletions").increment();
        blocksByName
                .subMap(request.getPrefix(), request.getPrefix() + Character.MAX_VALUE)
                .clear();
        RpcErrors.sendResponse(observer, EmptyMessage::getDefaultInstance);
    }
}
