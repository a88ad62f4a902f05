package io.stratagraph.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.RaftOptions;
import io.stratagraph.raft.core.HardState;
import io.stratagraph.raft.core.LogBase;
import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.raft.core.LogPosition;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LogLayoutTest {
    private static final int SEGMENT_BYTES = 4096;
    private static final int GROUP_COUNT = 5;

    /** What a group's log holds. Each entry has a term of its own, which identifies it. */
    private record Content(HardState hardState, LogBase base, List<Long> terms) {}

    private Simulation simulation;
    private SimulatedNode node;
    private NodeRuntime runtime;

    @Property(tries = 150, seed = "1")
    void keepsEveryGroupWhenMigrationsAreInterrupted(@ForAll long seed) {
        simulation = new Simulation(seed);
        RandomGenerator random = simulation.getRandom();
        node = simulation.addNode("node");
        runtime = node.start();
        writeSharedLog(random);
        Map<Integer, Content> expected = readContents();
        assertThat(expected).hasSize(GROUP_COUNT);

        for (int round = 0; round < 6; round++) {
            LogAssignment stored = LogAssignment.read(runtime);
            Map<Integer, Integer> target = new TreeMap<>(stored.loopIndexes());
            target.replaceAll((_, _) -> random.nextInt(3));
            CompletableFuture<Void> moved = stored.moveGroups(runtime, target, RaftOptions.MINIMAL);
            simulation.runFor(Duration.ofNanos(random.nextLong(30_000_000)));
            boolean isMoved = moved.isDone();
            restartNode(random.nextBoolean());

            assertThat(LogAssignment.read(runtime).loopIndexes()).isIn(target, isMoved ? target : stored.loopIndexes());
        }

        LogAssignment last = LogAssignment.read(runtime);
        simulation.await(last.moveGroups(runtime, last.loopIndexes(), RaftOptions.MINIMAL));
        assertThat(runtime.getDisk().listFiles().stream()
                        .flatMap(name -> LogFiles.findOwner(runtime.getDisk(), name).stream())
                        .map(LogFiles::generation)
                        .distinct())
                .hasSize(1);
        assertThat(readContents()).isEqualTo(expected);
    }

    private void writeSharedLog(RandomGenerator random) {
        WriteAheadLog log = openLog(runtime.getDisk());
        for (long term = 1; term <= 40; term++) {
            GroupLog group = log.getGroupLog((int) (term % GROUP_COUNT) - 1);
            group.saveHardState(new HardState(term, "candidate" + term, term, LogPosition.ZERO, true));
            group.append(group.getLastIndex() + 1, LogEntry.createCommand(term, new byte[random.nextInt(3000)]));
            switch (random.nextInt(16)) {
                case 0 -> group.discard(group.getLastIndex());
                case 1, 2 -> group.compactThrough(group.getDurableIndex());
                default -> {}
            }
            simulation.runUntil(log::canStartSync);
            log.startSync();
            simulation.runFor(Duration.ofMillis(10));
        }
    }

    private Map<Integer, Content> readContents() {
        restartNode(true);
        Map<Integer, Content> contents = new TreeMap<>();
        for (int logIndex :
                new TreeSet<>(LogAssignment.read(runtime).loopIndexes().values())) {
            try (WriteAheadLog log = openLog(new LogLayout(runtime.getDisk()).getLogFiles(logIndex))) {
                for (GroupLog group : log.getGroupLogs()) {
                    List<Long> terms = LongStream.rangeClosed(group.getBaseIndex() + 1, group.getLastIndex())
                            .mapToObj(index ->
                                    group.getEntries(index, index, 1).getFirst().term())
                            .toList();
                    contents.put(
                            group.getGroupId(),
                            new Content(group.getHardState(), group.describePrefix(group.getBaseIndex()), terms));
                }
            }
        }
        return contents;
    }

    private WriteAheadLog openLog(Disk files) {
        return new WriteAheadLog(
                files, SEGMENT_BYTES, () -> {}, error -> simulation.reportFailure("Sync failed", error));
    }

    private void restartNode(boolean losesPower) {
        if (losesPower) {
            node.crash();
        } else {
            node.kill();
        }
        runtime = node.start();
    }
}
