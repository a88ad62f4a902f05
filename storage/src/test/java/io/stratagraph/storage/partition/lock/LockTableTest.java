package io.stratagraph.storage.partition.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the table's shortcuts with a search of all pending transactions on one vertex. */
class LockTableTest {
    private static final ElementId VERTEX = ElementId.of(1);
    private static final int KEY_COUNT = 6;

    /** A transaction that reads or writes, but not both, one property. */
    private record Access(boolean isWrite, String key, PendingTransaction transaction) {}

    @Property(tries = 200, seed = "1")
    void findsTheSameConflictsAndWritersAsAFullSearch(@ForAll long seed) {
        Random random = new Random(seed);
        LockTable table = new LockTable((_, _) -> _ -> false);
        List<Access> held = new ArrayList<>();
        int timestamp = 1;
        for (int id = 0; id < 100; id++) {
            timestamp += random.nextInt(2);
            Access access = createAccess(id, random.nextBoolean(), "key" + random.nextInt(KEY_COUNT), timestamp);
            boolean hasConflict =
                    held.stream().anyMatch(other -> other.key.equals(access.key) && other.isWrite != access.isWrite);
            assertThat(table.findConflict(access.transaction.footprints) != null)
                    .isEqualTo(hasConflict);
            if (!hasConflict) {
                table.add(access.transaction);
                held.add(access);
            }
            if (random.nextInt(3) == 0 && !held.isEmpty()) {
                table.remove(held.remove(random.nextInt(held.size())).transaction);
            }

            assertThat(table.mayHaveWriter(VERTEX.hashCode()))
                    .isEqualTo(held.stream().anyMatch(Access::isWrite));
            long readTimestamp = random.nextInt(timestamp + 2);
            VertexQuery query = new VertexQuery(List.of(), List.of(), true, List.of(access.key));
            assertThat(table.findBlockingWriter(new ReadOperation.Vertices(query, List.of(VERTEX)), readTimestamp))
                    .isSameAs(held.reversed().stream()
                            .filter(other -> other.isWrite && other.key.equals(access.key))
                            .map(Access::transaction)
                            .filter(transaction -> transaction.mayBeVisibleAt(readTimestamp))
                            .findFirst()
                            .orElse(null));
        }
    }

    private static Access createAccess(long id, boolean isWrite, String key, long minCommitTimestamp) {
        List<Mutation> mutations = isWrite ? List.of(new Mutation.SetProperty(VERTEX, key, List.of())) : List.of();
        List<ReadCondition> conditions = isWrite ? List.of() : List.of(new ReadCondition.Property(VERTEX, key));
        PrepareRecord record =
                new PrepareRecord(new TransactionKey(id, 0), 0, 0, 0, new int[] {0}, new byte[0], new byte[0]);
        return new Access(
                isWrite,
                key,
                new PendingTransaction(
                        new PreparedTransaction(record, minCommitTimestamp, mutations),
                        Footprint.createAll(conditions, mutations),
                        0,
                        null,
                        PendingTransaction.Phase.PREPARED));
    }
}
