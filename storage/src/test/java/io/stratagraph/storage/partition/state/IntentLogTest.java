package io.stratagraph.storage.partition.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntentLogTest {
    private static final PartitionKeys KEYS = new PartitionKeys(3);
    private static final byte[] SMALL_KEY = new byte[10];
    private static final byte[] LARGE_KEY = new byte[50_000];

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("storage").start();
    private final KeyValueStore store = runtime.openStore("state");
    private final GraphEngine engine = new GraphEngine(runtime, store, 8 << 20);
    private IntentLog log = openLog(0, 0);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void servesEveryPositionThroughWritesTrimsAndRestarts(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 300; step++) {
            boolean isLarge = random.nextInt(4) == 0;
            appendRecords(random.nextInt(isLarge ? 12 : 200), isLarge ? LARGE_KEY : SMALL_KEY);
            if (random.nextInt(8) == 0) {
                log.trim(log.getEnd() - random.nextInt(random.nextBoolean() ? 600 : 3));
            }
            if (random.nextBoolean()) {
                writeChanges();
                assertThat(listStoredValues().stream()
                                .map(IntentLog.SEGMENT_CODEC::fromBytes)
                                .flatMap(List::stream))
                        .noneMatch(record -> record.timestamp() > 0 && record.timestamp() <= log.getTrimmedPosition());
                log = random.nextInt(8) == 0 ? openLog(log.getTrimmedPosition(), log.getEnd()) : log;
            }
            assertServesRandomPosition(random);
        }

        appendRecords(IntentLog.CHUNK_SIZE - (int) (log.getEnd() % IntentLog.CHUNK_SIZE), SMALL_KEY);
        log.trim(log.getEnd());
        writeChanges();
        assertThat(listStoredValues()).isEmpty();
    }

    /** A write-back may be in flight during a spill, and a restart may precede the header that would publish the spilled records. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void servesEveryVisiblePositionThroughSpills(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 150; step++) {
            long storedEnd = log.getEnd();
            long storedTrimmedPosition = log.getTrimmedPosition();
            Consumer<WriteBatch> writeInFlight = log.captureChanges();
            log.holdEnd();
            for (int count = random.nextInt(3); count >= 0; count--) {
                boolean isLarge = random.nextBoolean();
                appendRecords(random.nextInt(isLarge ? 12 : 400), isLarge ? LARGE_KEY : SMALL_KEY);
                SequencedLog.Spill spill = log.captureSpill();
                spill.write().run();
                spill.onWritten().run();
            }
            assertThat(log.getEnd()).isEqualTo(storedEnd);
            assertServesRandomPosition(random);
            WriteBatch batch = new WriteBatch();
            writeInFlight.accept(batch);
            store.write(batch);
            log.markWritten();
            log.releaseEnd();
            assertThat(log.getUnwrittenBytes()).isLessThan(200_000);

            if (random.nextInt(6) == 0) {
                log = openLog(storedTrimmedPosition, storedEnd);
            } else if (random.nextInt(3) == 0) {
                log.trim(log.getEnd() - random.nextInt(300));
            }
            assertServesRandomPosition(random);
        }
    }

    private void assertServesRandomPosition(SplittableRandom random) {
        long position = random.nextLong(log.getTrimmedPosition(), log.getEnd() + 1);
        assertThat(readToEnd(position, 1 + random.nextInt(200_000)))
                .isEqualTo(LongStream.rangeClosed(position + 1, log.getEnd())
                        .boxed()
                        .toList());
    }

    @Test
    void boundsTheBytesInMemoryAndInOneStoredValue() {
        appendRecords(250, LARGE_KEY);
        writeChanges();

        assertThat(log.isInMemory(log.getEnd() - 5)).isTrue();
        assertThat(log.isInMemory(log.getEnd() - 25)).isFalse();
        assertThat(listStoredValues()).allMatch(value -> value.length < 200_000);
    }

    @Test
    void deletesALongRangeOfChunksAndKeepsTheRest() {
        appendRecords(3000 * IntentLog.CHUNK_SIZE + 10, SMALL_KEY);
        writeChanges();
        log.trim(log.getEnd() - 300);
        writeChanges();
        log = openLog(log.getTrimmedPosition(), log.getEnd());

        assertThat(listStoredValues()).hasSize(3);
        assertThat(readToEnd(log.getTrimmedPosition(), 1000)).hasSize(300).endsWith(log.getEnd());
    }

    @Test
    void namesTheRemedyIfItsLastRecordIsMissing() {
        assertThatThrownBy(() -> openLog(0, 5))
                .hasMessageContainingAll(
                        "position=5 of partition=3",
                        "Do not delete",
                        "move the directory aside",
                        "empty data directory",
                        "graph verify");
    }

    private IntentLog openLog(long trimmedPosition, long end) {
        return new IntentLog(KEYS, store, Integer.MAX_VALUE, trimmedPosition, end);
    }

    /** The timestamp of each record is its position. */
    private void appendRecords(int count, byte[] key) {
        for (int index = 0; index < count; index++) {
            log.append(new IntentRecord(0, ElementId.of(1), key, true, log.getAppendedEnd() + 1));
        }
    }

    private void writeChanges() {
        WriteBatch batch = new WriteBatch();
        log.captureChanges().accept(batch);
        store.write(batch);
        log.markWritten();
    }

    private List<Long> readToEnd(long position, int maxByteCount) {
        List<Long> timestamps = new ArrayList<>();
        for (long next = position; next < log.getEnd(); next = position + timestamps.size()) {
            List<IntentRecord> page = log.isInMemory(next)
                    ? log.readAfter(next, maxByteCount)
                    : simulation.await(log.loadAfter(next, maxByteCount, engine));
            assertThat(page).isNotEmpty();
            page.forEach(record -> timestamps.add(record.timestamp()));
        }
        return timestamps;
    }

    private List<byte[]> listStoredValues() {
        List<byte[]> values = new ArrayList<>();
        KEYS.forEachValue(store, Section.INTENTS, values::add);
        return values;
    }
}
