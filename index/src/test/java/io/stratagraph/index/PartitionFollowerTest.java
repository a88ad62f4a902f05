package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.index.PartitionFollower.Barrier;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PartitionFollowerTest {
    private static final List<IntentRecord> LOG = LongStream.rangeClosed(1, 20)
            .mapToObj(position -> new IntentRecord(0, ElementId.of(1), IndexKeys.encodeLong(position), true, position))
            .toList();

    private final List<IntentRecord> applied = new ArrayList<>();
    private final PendingPostings pendingPostings = new PendingPostings();

    private PartitionFollower createFollower() {
        applied.clear();
        return new PartitionFollower(
                0,
                new Checkpoint.Position(0, 0),
                (partitionId, position, record) -> applied.add(record),
                pendingPostings);
    }

    @Property(seed = "1")
    void appliesEachRecordOnceInOrderWhateverTheDelivery(@ForAll List<@IntRange(max = 17) Integer> batchOffsets) {
        PartitionFollower follower = createFollower();

        for (int offset : batchOffsets) {
            follower.deliver(offset + 1, LOG.subList(offset, offset + 1 + offset % 3));
            assertThat(applied).isEqualTo(LOG.subList(0, (int) follower.getAppliedPosition()));
        }
        follower.deliver(1, LOG);

        assertThat(applied).isEqualTo(LOG);
    }

    @Test
    void isFreshOnlyAfterApplyingThroughLogEndOfPull() {
        PartitionFollower follower = createFollower();

        follower.observeBarrier(new Barrier(0, 100, 1, 5, List.of(), Long.MAX_VALUE));
        follower.deliver(1, LOG.subList(0, 4));
        assertThat(follower.getFreshTimestamp()).isZero();
        assertThat(follower.getLag()).isEqualTo(1);

        follower.deliver(5, LOG.subList(4, 5));
        assertThat(follower.getFreshTimestamp()).isEqualTo(100);
    }

    @Test
    void keepsPendingWritesOfPullUntilLaterLogEndIsApplied() {
        PartitionFollower follower = createFollower();
        List<IntentRecord> pending = LOG.subList(0, 1);

        follower.observeBarrier(new Barrier(0, 100, 1, 0, pending, Long.MAX_VALUE));
        follower.observeBarrier(new Barrier(100, 200, 1, 1, List.of(), Long.MAX_VALUE));

        assertThat(follower.getFreshTimestamp()).isEqualTo(100);
        assertThat(listCandidates(false, 100)).containsExactly(encodePostings(0));
        follower.deliver(1, pending);
        assertThat(listCandidates(false, 100)).isEmpty();
    }

    @Test
    void holdsWritesOfEarlierPullsUntilAllOfThemAreResolved() {
        PartitionFollower follower = createFollower();

        follower.observeBarrier(new Barrier(0, 100, 1, 0, LOG.subList(0, 2), Long.MAX_VALUE));
        follower.observeBarrier(new Barrier(100, 200, 1, 0, LOG.subList(1, 3), 100));
        assertThat(listCandidates(false, 100)).containsExactly(encodePostings(0, 1, 2));
        assertThat(listCandidates(true, 1)).containsExactly(encodePostings(2, 1));

        follower.observeBarrier(new Barrier(200, 300, 1, 0, List.of(), 101));
        assertThat(listCandidates(false, 100)).containsExactly(encodePostings(1, 2));
    }

    @Test
    void ignoresPullWhoseKnownWritesWereDiscarded() {
        PartitionFollower follower = createFollower();
        follower.observeBarrier(new Barrier(0, 100, 1, 0, LOG, Long.MAX_VALUE));

        follower.restartAfter(0);
        follower.observeBarrier(new Barrier(100, 200, 1, 0, List.of(), 50));

        assertThat(follower.getFreshTimestamp()).isZero();
    }

    @Test
    void requestsCompleteListOnceOneUnresolvedWriteHoldsManyOthers() {
        PartitionFollower follower = createFollower();
        long timestamp = 0;

        do {
            follower.observeBarrier(new Barrier(timestamp, ++timestamp, 1, 0, LOG, 1));
        } while (follower.createPull(0).knownTimestamp() == timestamp && timestamp < 100);

        assertThat(timestamp * LOG.size()).isBetween(200L, 400L);
    }

    private List<byte[]> listCandidates(boolean descending, int pageSize) {
        List<byte[]> postings = new ArrayList<>();
        pendingPostings.forEachCandidate(
                new SearchRequest(0, 0, 0, 1, KeyRanges.ALL_VALUES, null, descending, pageSize), postings::add);
        return postings;
    }

    private static byte[][] encodePostings(int... logIndexes) {
        return Arrays.stream(logIndexes)
                .mapToObj(index -> Postings.encode(LOG.get(index)))
                .toArray(byte[][]::new);
    }
}
