package org.skyshard.coordinator.job.store;

import com.google.common.collect.Iterators;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.exchange.partial.RowGroupMeasurer;
import org.skyshard.exchange.protocol.ChunkServiceGrpc;
import org.skyshard.exchange.protocol.MeasureRowGroupsRequest;
import org.skyshard.exchange.protocol.MeasureRowGroupsResponse;
import org.skyshard.exchange.protocol.MeasuredRowGroup;

/** Sends the sections of a stored result to the {@link RowGroupMeasurer}s of their holders. For one thread. */
public final class SectionRequests {
    private static final int REQUESTS_PER_WORKER = 2;

    /** A section has up to a few gigabytes, and shares its disk with scans. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);

    private final Membership membership;
    private final RpcChannels channels;
    private final ResultBlocks blocks;
    private final MeasureRowGroupsRequest.Builder template;

    public SectionRequests(Membership membership, RpcChannels channels, JobResult result, int segmentBytes) {
        if (result.getPartIndexesCount() == 0) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "the result has no block index");
        }
        this.membership = membership;
        this.channels = channels;
        blocks = new ResultBlocks(result);
        template = MeasureRowGroupsRequest.newBuilder()
                .setEncodingVersion(RowGroupMeasurer.ENCODING_VERSION)
                .setSegmentBytes(segmentBytes);
        StoredTables.decodeColumns(result.getColumnsList())
                .forEach(column -> template.addColumnNames(column.name())
                        .addColumnTypes(column.type().name()));
    }

    public Iterator<MeasuredRowGroup> measureRows(long firstRow, long rowCount, long sectionRowCount) {
        Iterator<MeasureRowGroupsResponse> responses = LongStream.iterate(
                        0, offset -> offset < rowCount, offset -> offset + sectionRowCount)
                .mapToObj(offset -> template.setRows(
                                blocks.selectRows(firstRow + offset, Math.min(sectionRowCount, rowCount - offset)))
                        .build())
                .gather(Gatherers.mapConcurrent(
                        Math.max(
                                1, REQUESTS_PER_WORKER * membership.getWorkers().size()),
                        this::sendRequest))
                .iterator();
        return Iterators.concat(Iterators.transform(
                responses, response -> response.getRowGroupsList().iterator()));
    }

    private MeasureRowGroupsResponse sendRequest(MeasureRowGroupsRequest request) {
        List<String> holderIds = request.getRows()
                .getBlocks(request.getRows().getBlocksCount() / 2)
                .getHolderIdsList();
        SkyshardException failure =
                new SkyshardException(ErrorCode.UNAVAILABLE, "none of " + holderIds + " is registered");
        for (NodeInfo holder : holderIds.stream()
                .flatMap(id -> membership.findNode(id).stream())
                .toList()) {
            try {
                return RpcErrors.invokeCall(
                        () -> ChunkServiceGrpc.newBlockingStub(channels.getChannel(holder, PriorityClass.BULK))
                                .withDeadlineAfter(REQUEST_TIMEOUT)
                                .measureRowGroups(request));
            } catch (SkyshardException e) {
                failure = e;
            }
        }
        throw failure;
    }
}
