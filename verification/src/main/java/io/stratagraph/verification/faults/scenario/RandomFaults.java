package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.ProxyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * Injects faults in a shuffled cycle, so that a long run has each kind equally often. At most a minority of the replicas
 * has an old or empty disk at any time, as P1 requires; any number may be killed, paused or cut off.
 */
public final class RandomFaults implements Scenario {
    public enum Fault {
        KILL_FRONT,
        KILL_INDEX,
        KILL_STORAGE_MINORITY,
        KILL_STORAGE_MAJORITY,
        KILL_ALL,
        PAUSE_FRONT,
        PAUSE_INDEX,
        PAUSE_STORAGE_MINORITY,
        EMPTY_INDEX_DISK,
        EMPTY_STORAGE_DISKS,
        ROLL_BACK_INDEX_DISK,
        ROLL_BACK_STORAGE_DISKS,
        /** The old disks return while the other storage nodes restart too. */
        ROLL_BACK_AND_RESTART_STORAGE,
        /** The empty disks return while another storage node, which may have the only current copy, is paused. */
        EMPTY_AND_PAUSE_STORAGE,
        PARTITION_NODE,
        PARTITION_ONE_WAY,
        /** A storage minority keeps its front servers and index nodes, but not its peers. */
        PARTITION_WITHIN_STORAGE,
        PARTITION_BETWEEN_TIERS,
        PARTITION_HALVES,
        /** Random directed links are blocked, and change several times. A prepare can arrive after its recovery. */
        PARTITION_LINKS,
        /** The empty disks return beside a node that lags, while the third replica is cut off. */
        PARTITION_AND_EMPTY_STORAGE
    }

    private static final int MIN_FAULT_MILLIS = 200;
    private static final int MAX_FAULT_MILLIS = 4000;
    private static final int LINK_CHANGE_COUNT = 8;
    private static final int LINKS_PER_BLOCKED_LINK = 8;

    private final ClusterUnderTest cluster;
    private final EventLog log;
    private final Random random;
    private final List<Fault> enabledFaults;
    private final Deque<Fault> remainingFaults = new ArrayDeque<>();
    private int minorityCount;
    private String metadataLeader = "";

    public RandomFaults(ClusterUnderTest cluster, EventLog log, Random random, List<Fault> faults) {
        this.cluster = cluster;
        this.log = log;
        this.random = random;
        this.enabledFaults = faults.stream()
                .filter(fault ->
                        cluster.findNetwork().isPresent() || !fault.name().startsWith("PARTITION"))
                .toList();
    }

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        long startNanos = System.nanoTime();
        do {
            if (remainingFaults.isEmpty()) {
                log.printEvent("next cycle of faults=" + enabledFaults);
                remainingFaults.addAll(pickRandom(enabledFaults, enabledFaults.size()));
            }
            metadataLeader = cluster.findMetadataLeader();
            minorityCount = (cluster.getReplicaCount() - 1) / 2;
            Fault fault = remainingFaults.pop();
            log.printEvent("fault " + fault);
            log.addCount("faults " + fault, 1);
            injectFault(fault);
            long healedNanos = System.nanoTime();
            cluster.waitUntilReady(cluster.getAllNames());
            log.addFigure("seconds until ready after " + fault, EventLog.getSecondsSince(healedNanos));
        } while (System.nanoTime() - startNanos < duration.toNanos());
    }

    private void injectFault(Fault fault) throws IOException, InterruptedException, TimeoutException {
        List<String> front = pickRandom(cluster.getNames(NodeRole.FRONT), 1);
        List<String> index = pickRandom(cluster.getNames(NodeRole.INDEX), 1);
        List<String> storage = shuffleStorage();
        List<String> minority = storage.subList(0, minorityCount);
        List<String> others = storage.subList(minorityCount, storage.size());
        switch (fault) {
            case KILL_FRONT -> restartNodes(front);
            case KILL_INDEX -> restartNodes(index);
            case KILL_STORAGE_MINORITY -> restartNodes(minority);
            case KILL_STORAGE_MAJORITY -> restartNodes(storage.subList(0, storage.size() / 2 + 1));
            case KILL_ALL -> restartNodes(cluster.getAllNames());
            case PAUSE_FRONT -> pauseNodes(front);
            case PAUSE_INDEX -> pauseNodes(index);
            case PAUSE_STORAGE_MINORITY -> pauseNodes(minority);
            case EMPTY_INDEX_DISK -> emptyDisks(index);
            case EMPTY_STORAGE_DISKS -> emptyDisks(minority);
            case ROLL_BACK_INDEX_DISK -> rollBackDisks(index, index);
            case ROLL_BACK_STORAGE_DISKS -> rollBackDisks(minority, minority);
            case ROLL_BACK_AND_RESTART_STORAGE -> rollBackDisks(minority, storage);
            case EMPTY_AND_PAUSE_STORAGE -> {
                // The second node lags, so that the third may hold the only remaining copy of recent writes.
                cluster.sendSignal("STOP", others.subList(0, 1));
                holdFault();
                cluster.sendSignal("STOP", others.subList(1, 2));
                emptyDisks(minority);
                cluster.sendSignal("CONT", others.subList(0, 1));
                holdFault();
                pauseNodes(others.subList(1, 2));
            }
            case PARTITION_NODE, PARTITION_ONE_WAY -> {
                List<String> node =
                        pickRandom(List.of(front, index, minority, minority), 1).getFirst();
                List<List<String>> sides = pickRandom(List.of(node, getOtherNames(node)), 2);
                partitionNetwork(sides.getFirst(), sides.getLast(), fault == Fault.PARTITION_ONE_WAY);
            }
            case PARTITION_WITHIN_STORAGE -> partitionNetwork(minority, others, false);
            case PARTITION_BETWEEN_TIERS -> {
                List<NodeRole> roles = pickRandom(List.of(NodeRole.values()), 2);
                List<String> tier = cluster.getNames(roles.getFirst());
                partitionNetwork(
                        pickRandom(tier, 1 + random.nextInt(tier.size())), cluster.getNames(roles.getLast()), false);
            }
            case PARTITION_LINKS -> {
                ProxyNetwork network = cluster.findNetwork().orElseThrow();
                for (int change = 0; change < LINK_CHANGE_COUNT; change++) {
                    long seed = random.nextLong();
                    network.partition(
                            cluster.getLauncher().getNodes(),
                            (sender, receiver) -> new SplittableRandom(seed + (sender + receiver).hashCode())
                                            .nextInt(LINKS_PER_BLOCKED_LINK)
                                    == 0);
                    Thread.sleep(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS / 2));
                }
                network.heal(false);
            }
            case PARTITION_AND_EMPTY_STORAGE -> {
                cluster.blockTraffic(others.subList(0, 1), storage, false);
                holdFault();
                // Blocking the second node before the first is released keeps the first from catching up.
                cluster.blockTraffic(others.subList(0, 2), storage, false);
                emptyDisks(minority);
                cluster.findNetwork().orElseThrow().resetBlockedConnections();
                cluster.blockTraffic(others.subList(1, 2), storage, false);
                holdFault();
                partitionNetwork(others.subList(1, 2), storage, false);
            }
            case PARTITION_HALVES -> {
                List<String> half = Stream.of(front, index, storage.subList(0, storage.size() / 2))
                        .flatMap(List::stream)
                        .toList();
                partitionNetwork(half, getOtherNames(half), false);
            }
        }
    }

    private void restartNodes(List<String> names) throws IOException, InterruptedException {
        log.printEvent("  kill " + names);
        cluster.killNodes(names);
        holdFault();
        cluster.launchNodes(names);
    }

    private void pauseNodes(List<String> names) throws IOException, InterruptedException {
        log.printEvent("  pause " + names);
        cluster.sendSignal("STOP", names);
        holdFault();
        cluster.sendSignal("CONT", names);
    }

    private void emptyDisks(List<String> names) throws IOException, InterruptedException {
        log.printEvent("  kill and empty " + names);
        cluster.killNodes(names);
        for (String name : names) {
            cluster.emptyDisk(name);
        }
        cluster.launchNodes(names);
    }

    private void rollBackDisks(List<String> names, List<String> killedNames) throws IOException, InterruptedException {
        for (String name : names) {
            cluster.saveDisk(name);
        }
        holdFault();
        log.printEvent("  kill " + killedNames + " and roll back " + names);
        cluster.killNodes(killedNames);
        for (String name : names) {
            cluster.restoreDisk(name);
        }
        cluster.launchNodes(killedNames);
    }

    private void partitionNetwork(List<String> senders, List<String> receivers, boolean isOneWay)
            throws IOException, InterruptedException {
        log.printEvent("  block " + senders + (isOneWay ? " -> " : " <-> ") + receivers);
        cluster.blockTraffic(senders, receivers, isOneWay);
        holdFault();
        holdFault();
        cluster.findNetwork().orElseThrow().heal(random.nextBoolean());
    }

    /** Returns the storage nodes in random order, in half of the cases with the metadata leader first. */
    private List<String> shuffleStorage() {
        List<String> names = pickRandom(cluster.getNames(NodeRole.STORAGE), Integer.MAX_VALUE);
        if (random.nextBoolean() && names.remove(metadataLeader)) {
            names.addFirst(metadataLeader);
        }
        return names;
    }

    private List<String> getOtherNames(List<String> names) {
        return cluster.getAllNames().stream()
                .filter(name -> !names.contains(name))
                .toList();
    }

    private <T> List<T> pickRandom(List<T> candidates, int count) {
        List<T> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, random);
        return new ArrayList<>(shuffled.subList(0, Math.min(count, shuffled.size())));
    }

    private void holdFault() throws InterruptedException {
        Thread.sleep(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS));
    }
}
