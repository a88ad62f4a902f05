package io.stratagraph.transaction.cache;

import static io.stratagraph.transaction.cache.CacheFixture.LABEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.InterestSet;
import io.stratagraph.protocol.stream.StreamMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class InterestTrackerTest {
    private final InterestSet leaderSet = new InterestSet();
    private final CacheFixture fixture =
            new CacheFixture(new CacheOptions(CacheOptions.Scope.ALL, 16 << 20, 2, 6, 64, Duration.ZERO, 1));
    private final InterestTracker tracker = fixture.updater.interest;

    /** An update is applied and acknowledged, applied without a response, or lost. The leader's memory may be too small. */
    @Property(tries = 100, seed = "1")
    void theLeaderHasEveryAcknowledgedKey(@ForAll long seed) {
        new InterestTrackerTest().runRandomUpdates(new Random(seed));
    }

    @Test
    void theLeaderHasFewOtherKeysAfterGrowthAndRemovals() {
        for (long id = 0; id < 20_000; id++) {
            addRow(id);
            if (id % 1_000 == 0) {
                sendUpdates();
            }
        }
        sendUpdates();
        LongStream.range(0, 10_000).forEach(id -> fixture.cache.table.removeEntry(computeRowTag(id)));
        sendUpdates();

        assertThat(countRowsAtLeader(10_000, 20_000)).isEqualTo(10_000);
        assertThat(countRowsAtLeader(0, 10_000)).isLessThan(100);
        assertThat(countRowsAtLeader(20_000, 30_000)).isLessThan(100);
    }

    private void runRandomUpdates(Random random) {
        long maxBytes = 8L << random.nextInt(12);
        Map<Long, Long> updateNumbersByKey = new HashMap<>();
        for (int round = 0; round < 40; round++) {
            StreamMethods.InterestUpdate update = tracker.beginUpdate();
            for (int count = random.nextInt(60); count > 0; count--) {
                changeRandomEntry(random, updateNumbersByKey);
            }
            int outcome = random.nextInt(4);
            if (update != null) {
                if (outcome > 0) {
                    leaderSet.applyUpdate(update, maxBytes);
                }
                tracker.finishUpdate(outcome > 1);
            }
            updateNumbersByKey.forEach(
                    (key, number) -> assertThat(!tracker.isAcknowledged(number) || leaderSet.mayContain(key))
                            .isTrue());
        }
        sendUpdates();
        assertThat(updateNumbersByKey.values()).allMatch(tracker::isAcknowledged);
    }

    private void changeRandomEntry(Random random, Map<Long, Long> updateNumbersByKey) {
        ElementId id = ElementId.of(random.nextInt(1_000));
        int rowTag = InterestSet.computeTag(ChangeEvents.ROW, id.getHash());
        switch (random.nextInt(3)) {
            case 0 -> {
                fixture.beginRowFill(id);
                updateNumbersByKey.put(InterestSet.computeRowKey(rowTag), tracker.requestUpdate());
            }
            case 1 -> {
                OpenEntry entry = fixture.beginListFill(id, LABEL);
                fixture.finishListFill(entry, LABEL, List.of(), false, 10);
                updateNumbersByKey.put(InterestSet.computeListKey(entry.tag, LABEL), tracker.requestUpdate());
            }
            default -> {
                fixture.cache.table.removeEntry(rowTag);
                updateNumbersByKey.remove(InterestSet.computeRowKey(rowTag));
            }
        }
    }

    private void addRow(long id) {
        fixture.fillRow(new VertexRecord(ElementId.of(id), "account", Map.of()), 10);
    }

    private void sendUpdates() {
        for (StreamMethods.InterestUpdate update = tracker.beginUpdate();
                update != null;
                update = tracker.beginUpdate()) {
            leaderSet.applyUpdate(update, Long.MAX_VALUE);
            tracker.finishUpdate(true);
        }
    }

    private long countRowsAtLeader(long firstId, long endId) {
        return LongStream.range(firstId, endId)
                .filter(id -> leaderSet.mayContain(InterestSet.computeRowKey(computeRowTag(id))))
                .count();
    }

    private static int computeRowTag(long id) {
        return InterestSet.computeTag(ChangeEvents.ROW, ElementId.of(id).getHash());
    }
}
