package io.stratagraph.storage.partition.lock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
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
        LockTable table = new LockTable(new NeighborKeys());
        List<Access> held = new ArrayList<>();
        int timestamp = 1;
        for (int id = 0; id < 100; id++) {
            timestamp += random.nextInt(2);
            Access access = createAccess(id, random.nextBoolean(), "key" + random.nextInt(KEY_COUNT), timestamp);
            boolean hasConflict =
                    held.stream().anyMatch(other -> other.key.equals(access.key) && other.isWrite != access.isWrite);
            assertThat(table.findConflict(access.transaction.accessSets) != null)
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
            assertThat(table.getOldestWriteTimestamp())
                    .isEqualTo(held.stream()
                            .filter(Access::isWrite)
                            .mapToLong(write -> write.transaction.prepared.getMinCommitTimestamp())
                            .min()
                            .orElse(Long.MAX_VALUE));
            long readTimestamp = random.nextInt(timestamp + 2);
            VertexQuery query = new VertexQuery(List.of(), List.of(), true, List.of(access.key));
            assertThat(table.mayHaveWriter(VERTEX.hashCode(), new ReadOperation.Vertices(query, List.of())))
                    .isEqualTo(held.stream().anyMatch(other -> other.isWrite && other.key.equals(access.key)));
            assertThat(table.findBlockingWriter(new ReadOperation.Vertices(query, List.of(VERTEX)), readTimestamp))
                    .isSameAs(held.reversed().stream()
                            .filter(other -> other.isWrite && other.key.equals(access.key))
                            .map(Access::transaction)
                            .filter(transaction -> transaction.mayBeVisibleAt(readTimestamp))
                            .findFirst()
                            .orElse(null));
        }
    }

    @Property(tries = 200, seed = "2")
    void limitedReadWaitsExactlyForVisibleEdgesBeforeItsLimit(@ForAll long seed) {
        Random random = new Random(seed);
        NeighborKeys keys = new NeighborKeys();
        LockTable table = new LockTable(keys);
        List<PendingTransaction> held = new ArrayList<>();
        for (int id = 1; id <= 30; id++) {
            List<Mutation> mutations = Stream.<Mutation>generate(
                            () -> addEdge("label" + random.nextInt(3), random.nextInt(100)))
                    .limit(1 + random.nextInt(3))
                    .toList();
            held.add(createTransaction(id, id, List.of(), mutations));
            table.add(held.getLast());
            if (random.nextInt(3) == 0) {
                table.remove(held.remove(random.nextInt(held.size())));
            }
            keys.schemaVersion += random.nextInt(10) == 0 ? 5 : 0;
            ReadOperation.Adjacency read =
                    readEdges(List.of("label0", "label1").subList(0, random.nextInt(3)), random.nextInt(40));
            long readTimestamp = random.nextInt(id + 1);
            List<PendingTransaction> expected = held.stream()
                    .filter(transaction -> transaction.mayBeVisibleAt(readTimestamp))
                    .filter(transaction -> transaction.prepared.getMutations().stream()
                            .map(Mutation.AddEdge.class::cast)
                            .anyMatch(addition -> read.query().matches(addition.edge())
                                    && keys.getPosition(addition)
                                            <= read.query().limit()))
                    .toList();

            assertThat(expected.isEmpty() || table.mayHaveWriter(VERTEX.hashCode(), read))
                    .isTrue();
            assertThat(table.findBlockingWriter(read, readTimestamp))
                    .isIn(expected.isEmpty() ? Collections.singletonList(null) : expected);
        }
    }

    @Example
    void readVisitsNoWriteOfAnotherKeyOrLabel() {
        KeyLocks locks = new KeyLocks();
        for (int id = 1; id <= 5_000; id++) {
            PendingTransaction payment = createTransaction(
                    id,
                    id,
                    List.of(),
                    List.of(addEdge("paid", id), new Mutation.SetProperty(VERTEX, "seen", List.of())));
            payment.accessSets.getFirst().setOwner(payment, id);
            locks.add(payment.accessSets.getFirst());
        }
        List<AccessSet> visited = new ArrayList<>();

        for (String key : List.of("risk", "seen")) {
            VertexQuery query = new VertexQuery(List.of(), List.of(), true, List.of(key));
            locks.findNewest(LockScope.listWriteScopes(query), 2_000, visited::add);
        }
        for (String label : List.of("owns", "paid")) {
            locks.findNewest(
                    LockScope.listWriteScopes(readEdges(List.of(label), 10).query()), 3_000, visited::add);
        }

        assertThat(visited).extracting(AccessSet::getSequence).containsExactly(2_000L, 3_000L);
    }

    @Example
    void limitedReadsComputeTheKeyOfEachPendingEdgeOnce() {
        NeighborKeys keys = new NeighborKeys();
        LockTable table = new LockTable(keys);

        for (int id = 1; id <= 5_000; id++) {
            table.add(createTransaction(id, id, List.of(), List.of(addEdge("paid", 100 + id))));
            assertThat(table.findBlockingWriter(readEdges(List.of("paid"), 100), id))
                    .isNull();
        }

        assertThat(keys.computedKeyCount).isEqualTo(5_000);
    }

    /** The timestamps of a new epoch may start below that of a prepare record that its recovery has aborted. */
    @Example
    void requiresTimestampOrderOnlyAmongPendingTransactions() {
        LockTable table = new LockTable(new NeighborKeys());
        PendingTransaction aborted = createAccess(1, true, "key", 20).transaction;
        PendingTransaction later = createAccess(2, true, "key", 10).transaction;
        table.add(aborted);
        assertThatThrownBy(() -> table.add(later)).isInstanceOf(IllegalStateException.class);

        table.remove(aborted);
        table.add(later);

        assertThat(table.listNewlyVisible(0, 10)).containsExactly(later);
    }

    private static Access createAccess(long id, boolean isWrite, String key, long minCommitTimestamp) {
        List<Mutation> mutations = isWrite ? List.of(new Mutation.SetProperty(VERTEX, key, List.of())) : List.of();
        List<ReadCondition> conditions = isWrite ? List.of() : List.of(new ReadCondition.Property(VERTEX, key));
        return new Access(isWrite, key, createTransaction(id, minCommitTimestamp, conditions, mutations));
    }

    private static PendingTransaction createTransaction(
            long id, long minCommitTimestamp, List<ReadCondition> conditions, List<Mutation> mutations) {
        PrepareRecord record =
                new PrepareRecord(new TransactionKey(id, 0), 0, 0, 0, new int[] {0}, new byte[0], new byte[0]);
        return new PendingTransaction(
                new PreparedTransaction(record, minCommitTimestamp, mutations),
                AccessSet.createAll(conditions, mutations),
                0,
                null,
                PendingTransaction.Phase.PREPARED);
    }

    private static Mutation.AddEdge addEdge(String label, long neighbor) {
        return new Mutation.AddEdge(
                Direction.OUT,
                new EdgeRecord(new EdgeKey(VERTEX, label, ElementId.of(neighbor), ElementId.of(0), false), Map.of()));
    }

    private static ReadOperation.Adjacency readEdges(List<String> labels, int limit) {
        return new ReadOperation.Adjacency(
                AdjacencyQuery.of(Direction.OUT, labels, limit, AdjacencyQuery.Output.COUNT), List.of(VERTEX), null);
    }

    /** Orders edges by {@code neighbor + schemaVersion}. The limit of a read is its limit key. */
    private static final class NeighborKeys implements EdgeKeySource {
        int computedKeyCount;
        long schemaVersion;

        long getPosition(Mutation.AddEdge addition) {
            return (Long) addition.edge().key().inVertex().toValue() + schemaVersion;
        }

        @Override
        public byte[] findLimitKey(ReadOperation.Adjacency read, ElementId vertex, long timestamp) {
            return ByteBuffer.allocate(Long.BYTES).putLong(read.query().limit()).array();
        }

        @Override
        public byte[] findEdgeKey(Mutation.AddEdge addition) {
            computedKeyCount++;
            return ByteBuffer.allocate(Long.BYTES)
                    .putLong(getPosition(addition))
                    .array();
        }

        @Override
        public long getSchemaVersion() {
            return schemaVersion;
        }
    }
}
