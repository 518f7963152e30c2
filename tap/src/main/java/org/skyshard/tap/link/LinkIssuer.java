package org.skyshard.tap.link;

import java.util.List;
import java.util.Optional;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.client.ResultSegment;
import org.skyshard.exchange.protocol.MeasuredRowGroup;
import org.skyshard.exchange.protocol.StoredRowGroup;

/** Creates a coordinator's links to stored row groups. Thread-safe. */
public record LinkIssuer(Membership membership, LinkSigner signer) {
    /** Returns whether any registered worker serves links. */
    public boolean hasServers() {
        return membership.getWorkers().stream()
                .anyMatch(worker -> !worker.downloadUrl().isEmpty());
    }

    /** Returns nothing unless a registered holder of {@code file} serves links, and the metadata store is connected. */
    public Optional<ResultSegment.Link> createLink(FileReference file, StoredRowGroup rowGroup) {
        List<String> baseUrls = file.holderIds().stream()
                .flatMap(id -> membership.findNode(id).stream())
                .map(NodeInfo::downloadUrl)
                .filter(url -> !url.isEmpty())
                .toList();
        if (baseUrls.isEmpty() || !membership.isConnected()) {
            return Optional.empty();
        }
        MeasuredRowGroup contents = rowGroup.getContents();
        FileRange range = new FileRange(
                file.file().name(), rowGroup.getOffset(), contents.getByteCount(), contents.getChecksum());
        return Optional.of(new ResultSegment.Link(
                Math.toIntExact(range.byteCount()), range.checksum(), signer.signRange(range), baseUrls));
    }
}
