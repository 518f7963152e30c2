package org.skyshard.coordinator.job.store;

import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.partial.StoredRowReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the blocks of one result, and follows its replicas when repairs move them during a long read. Thread-safe. */
public final class ResultLocations implements StoredRowReader.RangeOpener {
    private static final Logger LOG = LoggerFactory.getLogger(ResultLocations.class);

    private final JobStore store;
    private final JobFiles files;
    private final String jobId;

    /** Empty until the holders that the reader knows of have failed. */
    private volatile Map<String, List<String>> holderIdsByName = Map.of();

    public ResultLocations(JobStore store, JobFiles files, String jobId) {
        this.store = store;
        this.files = files;
        this.jobId = jobId;
    }

    @Override
    public InputStream openRange(FileReference range, long offset) {
        return files.openBlock(new FileReference(range.file(), getHolderIds(range)), offset, () -> {
            reloadHolders();
            return getHolderIds(range);
        });
    }

    private List<String> getHolderIds(FileReference range) {
        return holderIdsByName.getOrDefault(range.file().name(), range.holderIds());
    }

    private void reloadHolders() {
        try {
            store.findRecord(jobId)
                    .ifPresent(record -> holderIdsByName = files.readResult(record).getPartsList().stream()
                            .collect(Collectors.toMap(
                                    FileReferenceMessage::getName, FileReferenceMessage::getHolderIdsList)));
        } catch (SkyshardException e) {
            if (!e.getCode().isRetryable()) {
                throw e;
            }
            LOG.debug("cannot read the holders of the result of job {}: {}", jobId, e.getMessage());
        }
    }
}
