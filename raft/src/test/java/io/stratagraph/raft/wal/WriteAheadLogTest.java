package io.stratagraph.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.runtime.Disk;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
    private static final int SEGMENT_BYTES = 4096;

    private Simulation simulation;
    private SimulatedNode node;
    private Disk disk;
    private WriteAheadLog log;

    private void createLog(long seed) {
        simulation = new Simulation(seed);
        node = simulation.addNode("node");
        openLog();
    }

    private void openLog() {
        disk = node.start().getDisk();
        log = new WriteAheadLog(disk, SEGMENT_BYTES, () -> {}, error -> simulation.reportFailure("Sync failed", error));
    }

    private void reopenLog() {
        node.crash();
        openLog();
    }

    private void appendEntry(int groupId, long term, int commandBytes) {
        GroupLog group = log.getGroupLog(groupId);
        group.append(group.getLastIndex() + 1, LogEntry.createCommand(term, new byte[commandBytes]));
    }

    private void syncLog() {
        simulation.runUntil(log::canStartSync);
        log.startSync();
        simulation.runFor(Duration.ofMillis(50));
    }

    private void writeFrames(int count) {
        for (int frame = 0; frame < count; frame++) {
            appendEntry(0, 1, 500);
            syncLog();
        }
    }

    /** Each entry has a term of its own, which identifies it. */
    @Property(tries = 150, seed = "1")
    void recoversEverySyncedEntryAfterCompactionAndTruncation(@ForAll long seed) {
        createLog(seed);
        RandomGenerator random = simulation.getRandom();
        List<List<Long>> expectedTerms = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (long term = 1; term < 200; term++) {
            int groupId = Math.min(random.nextInt(12), 2);
            GroupLog group = log.getGroupLog(groupId);
            List<Long> terms = expectedTerms.get(groupId);
            long index = Math.max(group.getBaseIndex(), group.getLastIndex() - (random.nextInt(8) == 0 ? 3 : 0)) + 1;
            group.append(index, LogEntry.createCommand(term, new byte[random.nextInt(1500)]));
            terms.subList((int) index - 1, terms.size()).clear();
            terms.add(term);
            syncLog();
            if (random.nextInt(3) == 0) {
                group.compactThrough(random.nextLong(index + 1));
            }
            if (random.nextInt(15) == 0) {
                reopenLog();
                for (int id = 0; id < expectedTerms.size(); id++) {
                    GroupLog recovered = log.getGroupLog(id);
                    List<Long> expected = expectedTerms.get(id);
                    assertThat(readTerms(recovered))
                            .isEqualTo(expected.subList((int) recovered.getBaseIndex(), expected.size()));
                }
            }
        }
    }

    @Property(tries = 100, seed = "1")
    void keepsOrDropsTornFrameAsWhole(@ForAll long seed) {
        createLog(seed);
        int frameCount = simulation.getRandom().nextInt(1, 20);
        writeFrames(frameCount);
        appendEntry(0, 1, 900);
        appendEntry(0, 1, 900);
        log.startSync();
        reopenLog();
        assertThat(readTerms(log.getGroupLog(0)).size()).isIn(frameCount, frameCount + 2);
    }

    @Test
    void keepsFrameThatWasReadFromPageCacheAfterFailedSync() {
        createLog(1);
        writeFrames(2);
        node.expectFailure("Input/output error");
        node.setSyncFailing(true);
        writeFrames(1);
        node.setSyncFailing(false);
        openLog();
        syncLog();
        assertThat(log.getGroupLog(0).getDurableIndex()).isEqualTo(3);
        reopenLog();
        assertThat(readTerms(log.getGroupLog(0))).hasSize(3);
    }

    @Test
    void dropsSegmentsAfterOneThatIsStillNeeded() {
        createLog(1);
        appendEntry(1, 1, 10);
        for (int round = 0; round < 50; round++) {
            writeFrames(4);
            log.getGroupLog(0).compactThrough(log.getGroupLog(0).getLastIndex());
        }
        assertThat(disk.listFiles()).hasSizeLessThan(8);
        reopenLog();
        assertThat(readTerms(log.getGroupLog(1))).containsExactly(1L);
        assertThat(log.getGroupLog(0).getLastIndex()).isEqualTo(200);
    }

    @Test
    void rejectsCorruptionBeforeLastFrame() {
        for (int frameCount : new int[] {3, 20}) {
            for (int offset : new int[] {1, 6, 100, 700}) {
                createLog(1);
                writeFrames(frameCount);
                String fileName = disk.listFiles().getFirst();
                node.corruptFile(fileName, offset);
                assertThatThrownBy(this::reopenLog)
                        .isInstanceOf(LogDamagedException.class)
                        .hasMessageContaining(fileName + " is corrupt");
            }
        }
    }

    @Test
    void rejectsMissingSegment() {
        createLog(1);
        writeFrames(20);
        simulation.await(disk.delete(disk.listFiles().get(1)));
        assertThatThrownBy(this::reopenLog).hasMessageContaining("is missing");
    }

    @Test
    void rejectsEntryThatWasCorruptedAfterRecovery() {
        createLog(1);
        writeFrames(2);
        reopenLog();
        node.corruptFile(disk.listFiles().getFirst(), 100);
        assertThatThrownBy(() -> readTerms(log.getGroupLog(0))).hasMessageContaining("in entry 1 of group 0");
    }

    private static List<Long> readTerms(GroupLog group) {
        return LongStream.rangeClosed(group.getBaseIndex() + 1, group.getLastIndex())
                .mapToObj(index -> {
                    long term = group.getEntries(index, group.getLastIndex(), 2000)
                            .getFirst()
                            .term();
                    assertThat(group.getTerm(index)).isEqualTo(term);
                    return term;
                })
                .toList();
    }
}
