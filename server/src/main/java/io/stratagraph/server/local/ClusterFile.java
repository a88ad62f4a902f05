package io.stratagraph.server.local;

import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * The content of {@code cluster.json}.
 *
 * @param metadataVoters the initial voters as {@code NAME=HOST:PORT}
 * @param memoryBytes the memory of all nodes together
 * @param nodeArguments appended to the {@code node run} command of every node
 */
public record ClusterFile(
        int formatVersion,
        ClusterShape shape,
        List<String> metadataVoters,
        long memoryBytes,
        List<String> nodeArguments,
        List<LocalNode> nodes) {
    public static final int FORMAT_VERSION = 1;
    public static final String NAME = "cluster.json";

    /** Computes the new content of the file. */
    public interface Update {
        ClusterFile apply(ClusterFile cluster) throws IOException;
    }

    /** Rewrites the file under a lock that excludes other threads and processes. */
    public static synchronized ClusterFile update(Path directory, Update update) throws IOException {
        try (FileChannel lockFile = FileChannel.open(
                directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockFile.lock();
            ClusterFile updated = update.apply(read(directory));
            updated.write(directory);
            return updated;
        }
    }

    /** Removes a decommissioned node from the list, so that it is not started again. */
    public static void removeNode(Path directory, String name) throws IOException {
        update(
                directory,
                cluster -> cluster.withNodes(cluster.nodes.stream()
                        .filter(node -> !node.name().equals(name))
                        .toList()));
    }

    public static ClusterFile read(Path directory) {
        Path path = directory.resolve(NAME);
        if (!Files.exists(path)) {
            throw new CommandException("directory=%s holds no cluster: %s is missing".formatted(directory, NAME));
        }
        try {
            int formatVersion = Json.readFormatVersion(Files.readAllBytes(path));
            if (formatVersion != FORMAT_VERSION) {
                throw new CommandException("%s has format_version=%d; this release reads format_version=%d"
                        .formatted(path, formatVersion, FORMAT_VERSION));
            }
            return Json.MAPPER.readValue(path.toFile(), ClusterFile.class).relocateNodes(directory.toRealPath());
        } catch (IOException e) {
            throw new CommandException("Cannot read %s: %s".formatted(path, e.getMessage()), e);
        }
    }

    /** A cluster directory that was moved or copied uses the data in it, not that at its old path. */
    private ClusterFile relocateNodes(Path directory) {
        return new ClusterFile(
                formatVersion,
                shape,
                metadataVoters,
                memoryBytes,
                nodeArguments,
                nodes.stream()
                        .map(node -> node.withDataDirectory(directory.resolve(node.name())))
                        .toList());
    }

    /** Replaces the file atomically, so that a concurrent reader sees a whole one. */
    public void write(Path directory) throws IOException {
        DurableFiles.replaceFile(
                directory.resolve(NAME),
                Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    }

    public NodeSettings toSettings() {
        return new NodeSettings(memoryBytes, nodeArguments);
    }

    public ClusterFile withSettings(NodeSettings settings) {
        return new ClusterFile(
                formatVersion, shape, metadataVoters, settings.memoryBytes(), settings.arguments(), nodes);
    }

    /** Returns the number of metadata voters of a new cluster of {@code shape}. */
    public static int computeVoterCount(ClusterShape shape) {
        return Math.min(
                shape.storageNodeCount(), Math.max(shape.replicaCount(), shape.storageNodeCount() >= 10 ? 5 : 3));
    }

    /** Replaces each metadata voter that is no longer among {@code newNodes} by another storage node, once one has been launched. */
    public ClusterFile withNodes(List<LocalNode> newNodes) {
        List<String> storageNodes = newNodes.stream()
                .filter(node -> node.hasRole(NodeRole.STORAGE))
                .filter(node -> node.pid() != 0 || metadataVoters.contains(node.toVoterEntry()))
                .map(LocalNode::toVoterEntry)
                .toList();
        List<String> voters = Stream.concat(
                        metadataVoters.stream().filter(storageNodes::contains), storageNodes.stream())
                .distinct()
                .limit(Math.max(metadataVoters.size(), computeVoterCount(shape)))
                .toList();
        return new ClusterFile(formatVersion, shape, voters, memoryBytes, nodeArguments, newNodes);
    }
}
