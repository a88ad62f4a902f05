package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CommitDigestsTest {
    private static final long SEED = 700;
    private static final int SPARSE_PARTITION_COUNT = -60_001;

    @Example
    void keepsTheDenseLayoutWhileNoIdIsAdded() {
        CommitDigests digests = new CommitDigests(new long[0]);
        digests.addCommit(1, 5);
        assertThat(digests.toArray()).isEmpty();

        digests.resetDigests(3, SEED);
        digests.addCommit(1, 5);
        assertThat(digests.toArray()).containsExactly(700, 705, 700);
        assertThat(digests.getRepairTimestamp(3, 99)).isEqualTo(99);

        digests.keepRepairTimestamp(3, 42);
        digests.keepRepairTimestamp(3, 43);
        assertThat(digests.toArray()).containsExactly(700, 705, 700, 42);
        assertThat(digests.getRepairTimestamp(3, 99)).isEqualTo(42);
    }

    @Example
    void countsACommitWithAnIdBeyondTheDenseArray() {
        CommitDigests digests = new CommitDigests(new long[] {700, 705});

        digests.addCommit(9, 5);

        assertThat(digests.toArray()).containsExactly(Long.MIN_VALUE, 0, 0, -1, 0, 1, 9, 700, 705, 5);
        assertThat(digests.getDigest(8)).isZero();
    }

    @Example
    void agreesWithAPartitionThatBeginsToCountLater() {
        for (int partitionCount : new int[] {3, -3}) {
            CommitDigests earlier = new CommitDigests(new long[0]);
            CommitDigests later = new CommitDigests(new long[0]);
            earlier.resetDigests(partitionCount, SEED);
            assertThat(earlier.getDigest(3)).isEqualTo(later.getDigest(0));

            later.beginCounting(-4, SEED + 1);
            earlier.addCommit(3, 5);
            later.addCommit(0, 5);

            assertThat(earlier.getDigest(3)).isEqualTo(later.getDigest(0)).isEqualTo(5);
        }
    }

    @Example
    void keepsTheFirstRepairTimestampUntilTheReset() {
        CommitDigests digests = new CommitDigests(new long[0]);
        digests.keepRepairTimestamp(SPARSE_PARTITION_COUNT, 42);
        digests.addCommit(60_000, 5);
        digests.keepRepairTimestamp(SPARSE_PARTITION_COUNT, 43);
        assertThat(digests.getRepairTimestamp(3, 99)).isEqualTo(42);

        digests.resetDigests(SPARSE_PARTITION_COUNT, SEED);

        assertThat(digests.getRepairTimestamp(3, 99)).isEqualTo(99);
        assertThat(digests.getDigest(60_000)).isEqualTo(SEED);
    }

    @Property(tries = 50, seed = "1")
    void sumsTheCommitsOfEachIdInAnyOrder(@ForAll long seed) {
        Random random = new Random(seed);
        CommitDigests digests = new CommitDigests(new long[0]);
        digests.resetDigests(SPARSE_PARTITION_COUNT, SEED);
        Map<Integer, Long> sums = new HashMap<>();

        for (int count = 0; count < 40; count++) {
            int partition = random.nextInt(30);
            long transactionId = random.nextLong();
            digests.addCommit(partition, transactionId);
            sums.merge(partition, transactionId, Long::sum);
        }

        CommitDigests restored = new CommitDigests(digests.toArray());
        for (int partition = 0; partition < 30; partition++) {
            assertThat(restored.getDigest(partition)).isEqualTo(SEED + sums.getOrDefault(partition, 0L));
        }
    }
}
