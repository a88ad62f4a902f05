package io.stratagraph.bench;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.model.CommandException;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;

/** A running cluster of seven small nodes in a temporary directory. It is removed on close, and when the JVM exits. */
final class TemporaryCluster implements AutoCloseable {
    private static final int FRONT_COUNT = 2;
    private static final int STORAGE_COUNT = 3;
    private static final int INDEX_COUNT = 2;
    private static final int PORT_COUNT = 2 * (FRONT_COUNT + STORAGE_COUNT + INDEX_COUNT);
    private static final int MAX_PORT_RANGE_COUNT = 50;

    private final LocalCluster cluster;
    private boolean isClosed;

    /** Starts the cluster on the first free range of ports from {@code firstPort}. */
    TemporaryCluster(int firstPort) throws IOException, InterruptedException {
        ClusterLayout layout = ClusterLayout.createSmall(
                FRONT_COUNT, STORAGE_COUNT, INDEX_COUNT, STORAGE_COUNT, findFreePorts(firstPort));
        this.cluster = LocalCluster.create(Files.createTempDirectory("stratagraph-"), layout.withoutWarmUp());
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        try {
            cluster.start();
        } catch (CommandException exception) {
            // The message names the nodes' log files, so the directory stays.
            cluster.close();
            isClosed = true;
            throw exception;
        }
    }

    private static int findFreePorts(int firstPort) {
        return IntStream.range(0, MAX_PORT_RANGE_COUNT)
                .map(index -> firstPort + index * PORT_COUNT)
                .filter(base -> IntStream.range(base, base + PORT_COUNT).allMatch(TemporaryCluster::isFree))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "Found no %d consecutive free ports from basePort=%d".formatted(PORT_COUNT, firstPort)));
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException | IllegalArgumentException exception) {
            return false;
        }
    }

    List<NodeAddress> getEndpoints() {
        return cluster.getEndpoints();
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            cluster.close();
            PathUtils.deleteDirectory(cluster.getDirectory());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
