package io.stratagraph.storage.partition.leader;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.storage.partition.state.PartitionContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a split from filling a disk. Every replica of the source stores the commits since the split began, and the targets store them again. */
final class TransferDiskCheck {
    private static final long REFRESH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The free space must suffice for the copy of the commits in the targets, and for their compaction. */
    private static final int FREE_BYTES_PER_LOGGED_BYTE = 2;

    /** A smaller log is allowed however little space is free. */
    private static final long MIN_CHECKED_BYTES = 1 << 20;

    private final PartitionContext context;
    private final List<Integer> partitions;
    private final Map<String, Long> freeBytesByNode = new TreeMap<>();
    private long nextRefreshNanos;

    /** {@code partitions} are the source and its targets. */
    TransferDiskCheck(PartitionContext context, List<Integer> partitions) {
        this.context = context;
        this.partitions = partitions;
        this.nextRefreshNanos = context.loop().getNanos();
    }

    /** Returns which node has last reported too little free space for a feed log of {@code loggedBytes}, or null. */
    @Nullable
    String findShortage(long loggedBytes) {
        if (loggedBytes < MIN_CHECKED_BYTES) {
            return null;
        }
        if (context.loop().getNanos() - nextRefreshNanos >= 0) {
            nextRefreshNanos = context.loop().getNanos() + REFRESH_PERIOD_NANOS;
            refreshFreeBytes();
        }
        return freeBytesByNode.entrySet().stream()
                .filter(node -> node.getValue() < FREE_BYTES_PER_LOGGED_BYTE * loggedBytes)
                .map(node -> "the writes since its start take %d MiB, and %s has only %d MiB of free disk space"
                        .formatted(loggedBytes >> 20, node.getKey(), node.getValue() >> 20))
                .findFirst()
                .orElse(null);
    }

    private void refreshFreeBytes() {
        ClusterMap map = context.view().getMap();
        List<String> nodeNames = partitions.stream()
                .filter(partition -> map.findPlacement(partition) != null)
                .flatMap(partition -> map.listReplicas(partition).stream())
                .distinct()
                .toList();
        freeBytesByNode.keySet().retainAll(nodeNames);
        for (String nodeName : nodeNames) {
            NodeAddress address = context.view().findAddress(nodeName);
            if (address != null) {
                context.runtime()
                        .getRpc()
                        .call(address, SplitMethods.GET_USAGE, partitions.getFirst(), CALL_TIMEOUT_NANOS)
                        .thenAccept(usage -> freeBytesByNode.put(nodeName, usage.freeBytes()));
            }
        }
    }
}
