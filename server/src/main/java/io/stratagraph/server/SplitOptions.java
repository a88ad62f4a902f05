package io.stratagraph.server;

import io.stratagraph.storage.placement.SplitPolicy;
import picocli.CommandLine.Option;

/** The options of {@code node run} that say when the cluster splits a partition by itself. The metadata leader's apply. */
final class SplitOptions {
    @Option(
            names = "--auto-split",
            arity = "1",
            paramLabel = "true|false",
            description =
                    "Split partitions when storage nodes are added or one gets large; the same on every storage node (default: ${DEFAULT-VALUE}).")
    private boolean isAutomatic = true;

    @Option(
            names = "--max-partition-mib",
            paramLabel = "MIB",
            description =
                    "The disk space of a partition's graph above which it is split; the same on every storage node (default: ${DEFAULT-VALUE}).")
    private int maxPartitionMebibytes = (int) (SplitPolicy.AUTOMATIC.maxPartitionBytes() >> 20);

    SplitPolicy toPolicy() {
        if (maxPartitionMebibytes < 1) {
            throw new IllegalArgumentException(
                    "--max-partition-mib=%d must be at least 1".formatted(maxPartitionMebibytes));
        }
        return new SplitPolicy(isAutomatic, (long) maxPartitionMebibytes << 20, SplitPolicy.AUTOMATIC.settlePeriod());
    }
}
