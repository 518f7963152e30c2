package org.skyshard.cli.release;

import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.setting.SettingType;
import org.skyshard.coordinator.release.LoadOptions;
import picocli.CommandLine.Option;

/** The options that {@code load} and {@code generate} share. */
final class StorageArguments {
    @Option(names = "--replication", paramLabel = "N", description = "Replicas of each chunk (default: 3).")
    private @Nullable Integer replication;

    @Option(
            names = "--chunk-size",
            paramLabel = "BYTES",
            description =
                    "Target chunk size, such as 500000 or 64MB (default: by the size of the release and cluster).")
    private @Nullable String chunkSize;

    @Option(
            names = "--grid-order",
            paramLabel = "ORDER",
            description = "Use all HEALPix cells of this order as chunks, however unequal.")
    private @Nullable Integer gridOrder;

    @Option(names = "--publish", description = "Make the release the current one once it is complete.")
    private boolean publish;

    LoadOptions toOptions() {
        return new LoadOptions(replication, chunkSize == null ? null : SettingType.parseBytes(chunkSize), gridOrder);
    }

    boolean shouldPublish() {
        return publish;
    }
}
