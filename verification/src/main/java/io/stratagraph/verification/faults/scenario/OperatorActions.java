package io.stratagraph.verification.faults.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** The procedures of docs/operations.md, under load. */
final class OperatorActions {
    private static final int ADDED_NODE_COUNT = 3;
    private static final int GROWN_INDEX_NODE_COUNT = 8;
    private static final Duration BALANCE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

    private final ClusterUnderTest cluster;
    private final EventLog log;

    OperatorActions(ClusterUnderTest cluster, EventLog log) {
        this.cluster = cluster;
        this.log = log;
    }

    void addStorageNodes() throws Exception {
        long startNanos = System.nanoTime();
        for (int i = 0; i < ADDED_NODE_COUNT; i++) {
            log.printEvent(Commands.runStratagraph("cluster", "add", "--role=storage", getDirectoryOption())
                    .requireSuccess()
                    .output());
        }
        waitUntilBalanced();
        log.addFigure("seconds to add 3 storage nodes and rebalance", EventLog.getSecondsSince(startNanos));
    }

    /** Grows the index tier to eight nodes, of which each must end with one replica of one of four shards. */
    void addIndexNodes() throws Exception {
        long startNanos = System.nanoTime();
        while (cluster.getNames(NodeRole.INDEX).size() < GROWN_INDEX_NODE_COUNT) {
            log.printEvent(Commands.runStratagraph("cluster", "add", "--role=index", getDirectoryOption())
                    .requireSuccess()
                    .output());
        }
        List<List<String>> replicas;
        do {
            replicas = cluster.getStatusReport().shards().stream()
                    .map(ShardPlacement::replicas)
                    .toList();
            checkTimeout(startNanos, "spread its shards: " + replicas);
        } while (replicas.size() != GROWN_INDEX_NODE_COUNT / 2
                || replicas.stream().flatMap(List::stream).distinct().count() != GROWN_INDEX_NODE_COUNT
                || replicas.stream().anyMatch(names -> names.size() != 2));
        log.printEvent("shards: " + replicas);
        log.addFigure(
                "seconds to grow to 8 index nodes and switch to their shards", EventLog.getSecondsSince(startNanos));
        // The old shards are deleted a quarter of the rebuild delay after the switch.
        Thread.sleep(SETTLE_TIME.multipliedBy(3));
    }

    /** Removes the second, fourth and sixth node: original ones, among them a metadata voter. */
    void removeStorageNodes() throws Exception {
        List<String> names = cluster.getNames(NodeRole.STORAGE);
        for (int i = 0; i < ADDED_NODE_COUNT; i++) {
            long startNanos = System.nanoTime();
            decommissionNode(names.get(2 * i + 1));
            log.addFigure("seconds to decommission a running storage node", EventLog.getSecondsSince(startNanos));
        }
        waitUntilBalanced();
    }

    /** The metadata leader dies for good, and its replicas must be rebuilt before the operator does anything. */
    void loseStorageNode() throws Exception {
        String name = cluster.findMetadataLeader();
        log.printEvent("lose " + name);
        cluster.killNodes(List.of(name));
        cluster.emptyDisk(name);
        long startNanos = System.nanoTime();
        while (cluster.getStatus().findValues("replicas").toString().contains('"' + name + '"')) {
            checkTimeout(startNanos, "rebuilt the replicas of node=" + name);
        }
        log.addFigure(
                "seconds until a lost node's replicas are rebuilt by themselves", EventLog.getSecondsSince(startNanos));
        decommissionNode(name);
    }

    /** Makes the registers' values unique while they are overwritten and searched, and then ordinary again. */
    void addUniqueIndex() throws Exception {
        for (boolean isUnique : List.of(true, false)) {
            Thread.sleep(SETTLE_TIME);
            Path file = Files.writeString(
                    cluster.getLauncher().getDirectory().resolve("fault-schema.yaml"),
                    "indexes: [{label: fault_register, property: value, type: string, unique: %s}]"
                            .formatted(isUnique));
            long startNanos = System.nanoTime();
            log.printEvent(cluster.runCommand(
                            "schema", "apply", "--keep-existing", "--allow-drop=" + !isUnique, file.toString())
                    .requireSuccess()
                    .output());
            log.addFigure("seconds to apply an index with unique=" + isUnique, EventLog.getSecondsSince(startNanos));
        }
    }

    void restartAllNodes() throws Exception {
        for (String name : cluster.getAllNames()) {
            log.printEvent("restart " + name);
            long startNanos = System.nanoTime();
            cluster.getLauncher().stopNode(name);
            cluster.getLauncher().startNode(name);
            log.addFigure("seconds to restart a node", EventLog.getSecondsSince(startNanos));
        }
    }

    private void decommissionNode(String name) throws IOException, InterruptedException {
        log.printEvent("decommission " + name);
        cluster.runCommand("node", "decommission", name, getDirectoryOption()).requireSuccess();
    }

    private void waitUntilBalanced() throws IOException, InterruptedException, TimeoutException {
        long startNanos = System.nanoTime();
        while (true) {
            JsonNode status = cluster.getStatus();
            List<String> replicas = new ArrayList<>();
            status.required("partitions")
                    .forEach(partition -> partition.required("replicas").forEach(name -> replicas.add(name.asText())));
            IntSummaryStatistics counts = cluster.getNames(NodeRole.STORAGE).stream()
                    .mapToInt(
                            name -> (int) replicas.stream().filter(name::equals).count())
                    .summaryStatistics();
            if (counts.getMax() - counts.getMin() <= 1
                    && replicas.size() == status.required("partitions").size() * cluster.getReplicaCount()) {
                log.printEvent("balanced: " + counts);
                return;
            }
            checkTimeout(startNanos, "balanced its replicas: " + counts);
        }
    }

    private static void checkTimeout(long startNanos, String goal) throws TimeoutException {
        if (System.nanoTime() - startNanos > BALANCE_TIMEOUT.toNanos()) {
            throw new TimeoutException("After timeout=%s the cluster has not %s".formatted(BALANCE_TIMEOUT, goal));
        }
    }

    private String getDirectoryOption() {
        return "--directory=" + cluster.getLauncher().getDirectory();
    }
}
