package io.stratagraph.cli.cluster;

import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.ClusterFile;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Checks the options of {@code cluster start} that only take effect when the cluster is created. */
final class CreationOptions {
    private static final String RESIZE_ADVICE = "use `cluster add` or `node decommission`";
    private static final String RESTORE_ADVICE = "restore a backup into a new cluster";

    private record CreationOption(String name, int initialValue, int currentValue, String advice) {
        CreationOption(String name, int fixedValue) {
            this(name, fixedValue, fixedValue, RESTORE_ADVICE);
        }
    }

    private CreationOptions() {}

    /**
     * Refuses an option of {@code commandLine} that describes neither {@code cluster} nor the command that created it.
     * That command can therefore be repeated after nodes were added or removed.
     */
    static void checkUnchanged(CommandLine commandLine, ClusterFile cluster) {
        for (CreationOption option : listOptions(cluster)) {
            int value = commandLine.getParseResult().matchedOptionValue(option.name(), option.currentValue());
            if (value != option.currentValue() && value != option.initialValue()) {
                throw new ParameterException(
                        commandLine,
                        "%s=%d cannot be applied: the existing cluster has %1$s=%3$d. Omit the option or, to change it, %4$s"
                                .formatted(option.name(), value, option.currentValue(), option.advice()));
            }
        }
    }

    private static List<CreationOption> listOptions(ClusterFile cluster) {
        ClusterShape shape = cluster.shape();
        ClusterLayout current = new ClusterLayout(
                Math.max(1, countNodes(cluster, NodeRole.FRONT)),
                shape,
                cluster.nodes().getFirst().port(),
                0,
                List.of());
        ClusterLayout initial = cluster.nodes().stream()
                .flatMap(node -> ClusterLayout.deriveFromNode(shape, node).stream())
                .findFirst()
                .orElse(current);
        return List.of(
                new CreationOption("--front", initial.frontCount(), countNodes(cluster, NodeRole.FRONT), RESIZE_ADVICE),
                new CreationOption(
                        "--storage", shape.storageNodeCount(), countNodes(cluster, NodeRole.STORAGE), RESIZE_ADVICE),
                new CreationOption(
                        "--index", shape.indexNodeCount(), countNodes(cluster, NodeRole.INDEX), RESIZE_ADVICE),
                new CreationOption("--base-port", initial.basePort()),
                new CreationOption("--replicas", shape.replicaCount()),
                new CreationOption("--index-replicas", shape.indexReplicaCount()),
                new CreationOption("--partitions", shape.partitionCount()));
    }

    static int countNodes(ClusterFile cluster, NodeRole role) {
        return (int) cluster.nodes().stream().filter(node -> node.hasRole(role)).count();
    }
}
