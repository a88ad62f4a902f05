package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexKeys;
import java.util.ArrayList;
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

    private PartitionFollower createFollower() {
        applied.clear();
        return new PartitionFollower(
                0, new Checkpoint.Position(0, 0), (partitionId, position, record) -> applied.add(record));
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

        follower.observeLogEnd(100, 5, List.of());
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

        follower.observeLogEnd(100, 0, pending);
        follower.observeLogEnd(200, 1, List.of());

        assertThat(follower.getFreshTimestamp()).isEqualTo(100);
        assertThat(follower.getPendingWrites()).isEqualTo(pending);
    }
}
