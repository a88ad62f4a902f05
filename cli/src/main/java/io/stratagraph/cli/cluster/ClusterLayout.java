package io.stratagraph.cli.cluster;

import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.local.LocalNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a new local cluster consists of. Its ports count up from {@code basePort}, two per node.
 *
 * @param memoryBytes the memory of all nodes together, or 0 for a share of the host's
 * @param nodeArguments appended to the {@code node run} command of every node
 */
public record ClusterLayout(
        int frontCount, ClusterShape shape, int basePort, long memoryBytes, List<String> nodeArguments) {
    public static final String NO_WARM_UP_OPTION = "--warm-up=0";
    private static final int MAX_PORT = 65_535;
    private static final long SMALL_NODE_BYTES = 600L << 20;

    public ClusterLayout {
        int lastPort = basePort + 2 * (frontCount + shape.storageNodeCount() + shape.indexNodeCount()) - 1;
        if (frontCount < 1) {
            throw new IllegalArgumentException("front=%d must be at least 1".formatted(frontCount));
        }
        if (basePort < 1 || lastPort > MAX_PORT) {
            throw new IllegalArgumentException(
                    "ports %d to %d must be from 1 to %d".formatted(basePort, lastPort, MAX_PORT));
        }
    }

    /** Returns a layout with little memory per node, for the demo and for tests. */
    public static ClusterLayout createSmall(
            int frontCount, int storageCount, int indexCount, int replicaCount, int basePort) {
        return new ClusterLayout(
                frontCount,
                ClusterShape.of(storageCount, indexCount, replicaCount),
                basePort,
                SMALL_NODE_BYTES * (frontCount + storageCount + indexCount),
                List.of());
    }

    /** Returns this layout with nodes that skip the warm-up, for a cluster that lives too briefly to gain from it. */
    public ClusterLayout withoutWarmUp() {
        return withNodeArgument(NO_WARM_UP_OPTION);
    }

    public ClusterLayout withNodeArgument(String argument) {
        List<String> arguments = new ArrayList<>(nodeArguments);
        arguments.add(argument);
        return new ClusterLayout(frontCount, shape, basePort, memoryBytes, arguments);
    }

    /** Recovers the front count and base port from the ports that {@link #toFile} gave {@code node}, if it did. */
    static Optional<ClusterLayout> deriveFromNode(ClusterShape shape, LocalNode node) {
        int frontCount = node.adminPort() - node.port() - shape.storageNodeCount() - shape.indexNodeCount();
        if (frontCount < 1) {
            return Optional.empty();
        }
        return new ClusterLayout(frontCount, shape, 1, 0, List.of())
                .toFile(Path.of("")).nodes().stream()
                        .filter(initial -> initial.name().equals(node.name()))
                        .findFirst()
                        .map(initial ->
                                new ClusterLayout(frontCount, shape, node.port() - initial.port() + 1, 0, List.of()));
    }

    ClusterFile toFile(Path directory) {
        int nodeCount = frontCount + shape.storageNodeCount() + shape.indexNodeCount();
        List<LocalNode> nodes = new ArrayList<>();
        for (NodeRole role : NodeRole.values()) {
            for (int number = 1; number <= getNodeCount(role); number++) {
                String name = role.toString() + number;
                int port = basePort + nodes.size();
                nodes.add(new LocalNode(
                        name,
                        role.toString(),
                        0,
                        port,
                        port + nodeCount,
                        directory.resolve(name).toString()));
            }
        }
        List<String> metadataVoters = nodes.stream()
                .filter(node -> node.hasRole(NodeRole.STORAGE))
                .limit(ClusterFile.computeVoterCount(shape))
                .map(LocalNode::toVoterEntry)
                .toList();
        return new ClusterFile(ClusterFile.FORMAT_VERSION, shape, metadataVoters, memoryBytes, nodeArguments, nodes);
    }

    private int getNodeCount(NodeRole role) {
        return switch (role) {
            case FRONT -> frontCount;
            case STORAGE -> shape.storageNodeCount();
            case INDEX -> shape.indexNodeCount();
        };
    }
}
