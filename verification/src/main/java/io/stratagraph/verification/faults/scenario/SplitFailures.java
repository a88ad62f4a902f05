package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.admin.StatusReport.Partition;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Splits the two widest partitions at once, for each {@link Disk}, while one leader fails at a random time of the split. */
record SplitFailures(ClusterUnderTest cluster, EventLog log, Random random, Victim victim) implements Scenario {
    private static final int SPLIT_COUNT = 2;

    /** A small partition is handed over 5 s after its copy, which the status shows about a second late. */
    private static final int MAX_FAULT_DELAY_MILLIS = 5_000;

    private static final long SPLIT_TIMEOUT_MINUTES = 5;

    enum Victim {
        SOURCE_LEADER,
        TARGET_LEADER,
        METADATA_LEADER
    }

    /** What the killed node restarts with. An old disk is from before the split. */
    private enum Disk {
        INTACT,
        EMPTY,
        OLD
    }

    static List<Scenario> createAll(ClusterUnderTest cluster, EventLog log, Random random) {
        return Stream.of(Victim.values())
                .<Scenario>map(victim -> new SplitFailures(cluster, log, random, victim))
                .toList();
    }

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        ExecutorService commands = Executors.newCachedThreadPool();
        try {
            for (Disk disk : Disk.values()) {
                splitPartitions(commands, disk);
            }
        } finally {
            commands.shutdownNow();
        }
    }

    private void splitPartitions(ExecutorService commands, Disk disk) throws Exception {
        if (disk == Disk.OLD) {
            for (String name : cluster.getNames(NodeRole.STORAGE)) {
                cluster.saveDisk(name);
            }
        }
        StatusReport status = cluster.getStatusReport();
        List<Partition> sources = status.partitions().stream()
                .sorted(Comparator.comparingInt(
                                (Partition partition) -> partition.getSlots().getSlotCount())
                        .reversed())
                .limit(SPLIT_COUNT)
                .toList();
        List<Future<Commands.Result>> splits = new ArrayList<>();
        for (Partition source : sources) {
            log.printEvent("split partition " + source.id());
            splits.add(commands.submit(() -> cluster.runCommand("cluster", "split", "--partition=" + source.id())));
        }
        while (status.incomingPartitions().isEmpty() && !splits.stream().allMatch(Future::isDone)) {
            status = cluster.getStatusReport();
        }
        String name = switch (victim) {
            case SOURCE_LEADER -> getLeader(sources.getFirst());
            // On a slow host, the status may miss a whole split.
            case TARGET_LEADER ->
                getLeader(status.incomingPartitions().stream()
                        .findFirst()
                        .orElse(status.partitions().getFirst()));
            case METADATA_LEADER -> status.metadataLeader();
        };
        Thread.sleep(random.nextInt(MAX_FAULT_DELAY_MILLIS));
        log.printEvent("kill %s %s, and restart it with disk=%s".formatted(victim, name, disk));
        log.addCount("kills during a split", splits.stream().allMatch(Future::isDone) ? 0 : 1);
        cluster.killNodes(List.of(name));
        switch (disk) {
            case INTACT -> {}
            case EMPTY -> cluster.emptyDisk(name);
            case OLD -> cluster.restoreDisk(name);
        }
        cluster.launchNodes(List.of(name));
        for (Future<Commands.Result> split : splits) {
            log.printEvent(split.get(SPLIT_TIMEOUT_MINUTES, TimeUnit.MINUTES)
                    .requireSuccess()
                    .output()
                    .lines()
                    .toList()
                    .getLast());
            log.addCount("splits", 1);
        }
        cluster.waitUntilReady(cluster.getAllNames());
    }

    /** The first replica is the preferred leader. */
    private static String getLeader(Partition partition) {
        return Objects.requireNonNullElse(
                partition.leader(), partition.replicas().getFirst());
    }
}
