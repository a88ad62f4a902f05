package io.stratagraph.storage.partition.lock;

import static io.stratagraph.storage.partition.lock.LockScope.ANY_NAME;
import static io.stratagraph.storage.partition.lock.LockScope.EXISTENCE;
import static io.stratagraph.storage.partition.lock.LockScope.PROPERTIES;
import static io.stratagraph.storage.partition.lock.LockScope.getEdgeKind;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction reads and writes of one vertex or one claim.
 *
 * <p>Two transactions conflict only where one writes what the other read. Writes do not conflict with each other, nor
 * reads with each other, so any number of transactions can add edges to a vertex and overwrite its properties at once.
 */
public final class AccessSet {
    /** Above this many pairs of a read and a write of the same kind, a conflict is assumed instead of searched for. */
    private static final long MAX_COMPARISON_COUNT = 1 << 20;

    /** A limited read waits for an access set with more writes than this, instead of computing their keys. */
    private static final int MAX_KEYED_WRITE_COUNT = 256;

    /** Searching up to this many accesses is cheaper than a hash table of them. */
    private static final int MAX_UNHASHED_COUNT = 8;

    private static final byte[] LOWEST_KEY = new byte[0];

    /** An {@code ElementId} or a {@code ClaimKey}. */
    public final Object key;

    private @Nullable PendingTransaction owner;
    private long sequence;
    private @Nullable KeyLocks locks;
    private long earlierWriteBytes;
    private @Nullable List<LockScope> scopes;

    /** Every read and write depends on existence, so a write of existence conflicts with every other access set. */
    private int readKinds = EXISTENCE;

    private int writeKinds;
    private List<ReadCondition> reads = List.of();
    private List<Mutation> writes = List.of();

    private AccessSet(Object key) {
        this.key = key;
    }

    /** Returns one access set per vertex and claim. */
    public static List<AccessSet> createAll(List<ReadCondition> conditions, List<Mutation> mutations) {
        List<AccessSet> accessSets = new ArrayList<>(2);
        Map<Object, AccessSet> byKey = conditions.size() + mutations.size() <= MAX_UNHASHED_COUNT
                ? null
                : HashMap.newHashMap(conditions.size() + 1);
        for (ReadCondition condition : conditions) {
            getOrCreate(getKey(condition), byKey, accessSets).addRead(condition);
        }
        for (Mutation mutation : mutations) {
            getOrCreate(getKey(mutation), byKey, accessSets).addWrite(mutation);
        }
        return accessSets;
    }

    private static AccessSet getOrCreate(
            Object key, @Nullable Map<Object, AccessSet> byKey, List<AccessSet> accessSets) {
        AccessSet accessSet = byKey == null ? findByKey(key, accessSets) : byKey.get(key);
        if (accessSet == null) {
            accessSet = new AccessSet(key);
            accessSets.add(accessSet);
            if (byKey != null) {
                byKey.put(key, accessSet);
            }
        }
        return accessSet;
    }

    private static @Nullable AccessSet findByKey(Object key, List<AccessSet> accessSets) {
        for (int index = 0; index < accessSets.size(); index++) {
            if (accessSets.get(index).key.equals(key)) {
                return accessSets.get(index);
            }
        }
        return null;
    }

    private static Object getKey(ReadCondition condition) {
        return switch (condition) {
            case ReadCondition.VertexExistence existence -> existence.vertex();
            case ReadCondition.AssumedVertex assumed -> assumed.vertex();
            case ReadCondition.Property property -> property.vertex();
            case ReadCondition.AllProperties properties -> properties.vertex();
            case ReadCondition.Adjacency adjacency -> adjacency.vertex();
            case ReadCondition.AdjacencyRange range -> getKey(range.list());
            case ReadCondition.Claim claim -> claim.key();
            case ReadCondition.EdgeHalf read -> read.edge().getVertex(read.half());
        };
    }

    private static Object getKey(Mutation mutation) {
        return switch (mutation) {
            case Mutation.CreateVertex create -> create.vertex().id();
            case Mutation.DropVertex drop -> drop.vertex();
            case Mutation.SetProperty set -> set.vertex();
            case Mutation.AddEdge add -> add.edge().key().getVertex(add.half());
            case Mutation.RemoveEdge remove -> remove.edge().key().getVertex(remove.half());
            case Mutation.PutClaim put -> put.key();
            case Mutation.RemoveClaim remove -> remove.key();
            case Mutation.MarkVertex mark -> mark.vertex();
        };
    }

    private static int getKind(ReadCondition condition) {
        return switch (condition) {
            case ReadCondition.VertexExistence _, ReadCondition.AssumedVertex _, ReadCondition.Claim _ -> EXISTENCE;
            case ReadCondition.Property _, ReadCondition.AllProperties _ -> PROPERTIES;
            case ReadCondition.Adjacency adjacency -> getEdgeKind(adjacency.direction());
            case ReadCondition.AdjacencyRange range -> getKind(range.list());
            case ReadCondition.EdgeHalf read -> getEdgeKind(read.half());
        };
    }

    private static int getKind(Mutation mutation) {
        return switch (mutation) {
            case Mutation.CreateVertex _, Mutation.DropVertex _, Mutation.PutClaim _, Mutation.RemoveClaim _ ->
                EXISTENCE;
            case Mutation.SetProperty _, Mutation.MarkVertex _ -> PROPERTIES;
            case Mutation.AddEdge add -> getEdgeKind(add.half());
            case Mutation.RemoveEdge remove -> getEdgeKind(remove.half());
        };
    }

    private static String getName(ReadCondition condition) {
        return switch (condition) {
            case ReadCondition.Property property -> property.key();
            case ReadCondition.Adjacency adjacency -> Objects.requireNonNullElse(adjacency.label(), ANY_NAME);
            case ReadCondition.AdjacencyRange range -> getName(range.list());
            case ReadCondition.EdgeHalf read -> read.edge().label();
            default -> ANY_NAME;
        };
    }

    private static String getName(Mutation mutation) {
        return switch (mutation) {
            case Mutation.SetProperty set -> set.key();
            case Mutation.AddEdge add -> add.edge().key().label();
            case Mutation.RemoveEdge remove -> remove.edge().key().label();
            default -> ANY_NAME;
        };
    }

    private void addRead(ReadCondition condition) {
        int kind = getKind(condition);
        readKinds |= kind;
        if (kind != EXISTENCE) {
            reads = append(reads, condition);
        }
    }

    private void addWrite(Mutation mutation) {
        int kind = getKind(mutation);
        writeKinds |= kind;
        if (kind != EXISTENCE) {
            writes = append(writes, mutation);
        }
    }

    private static <T> List<T> append(List<T> list, T element) {
        List<T> result = list.isEmpty() ? new ArrayList<>(2) : list;
        result.add(element);
        return result;
    }

    /** Adds {@code delta} to the counters of the key and of the scopes in which it is written. */
    void countWrites(WriterFilter filter, int delta) {
        if (writeKinds == 0) {
            return;
        }
        int keyHash = key.hashCode();
        filter.countKey(keyHash, delta);
        for (int kinds = writeKinds; kinds != 0; kinds &= kinds - 1) {
            filter.countScope(keyHash, Integer.lowestOneBit(kinds), ANY_NAME, delta);
        }
        for (Mutation mutation : writes) {
            filter.countScope(keyHash, getKind(mutation), getName(mutation), delta);
        }
    }

    /** Returns the transaction, which must have been added to a {@link LockTable}. */
    public PendingTransaction getOwner() {
        return Objects.requireNonNull(owner);
    }

    /** {@code ownerSequence} orders the transactions of one {@link LockTable}. */
    void setOwner(PendingTransaction transaction, long ownerSequence) {
        owner = transaction;
        sequence = ownerSequence;
    }

    /** {@code resolvedWriteBytes} is the part of {@link KeyLocks#getAddedWriteBytes} that is no longer pending. */
    void setLocks(KeyLocks keyLocks, long resolvedWriteBytes) {
        locks = keyLocks;
        earlierWriteBytes = resolvedWriteBytes;
    }

    KeyLocks getLocks() {
        return Objects.requireNonNull(locks);
    }

    /** See {@link PendingTransaction#getOverlappingWriteBytes}. */
    long getOverlappingWriteBytes() {
        return writesKind(PROPERTIES)
                ? getLocks().getAddedWriteBytes() - earlierWriteBytes - getPropertyWriteBytes()
                : 0;
    }

    long getSequence() {
        return sequence;
    }

    long getMinCommitTimestamp() {
        return getOwner().prepared.getMinCommitTimestamp();
    }

    boolean writesKind(int kind) {
        return (writeKinds & kind) != 0;
    }

    /** Returns whether it depends only on the existence of the vertex, and does not change that. Two such access sets never conflict. */
    boolean isBlind() {
        return readKinds == EXISTENCE && !writesExistence();
    }

    /** Returns whether the transaction creates or drops the vertex, or writes the claim. */
    public boolean writesExistence() {
        return writesKind(EXISTENCE);
    }

    /** Returns the writes of properties and edges, in order. */
    public List<Mutation> getWrites() {
        return writes;
    }

    /** Returns about the work of testing this access set against a query. */
    public int getAccessCount() {
        return Math.max(1, reads.size() + writes.size());
    }

    /** Returns the encoded size of all of the owner's mutations if some of them write a property of this vertex, or else 0. */
    int getPropertyWriteBytes() {
        return writesKind(PROPERTIES) ? getOwner().prepared.getRecord().encodedMutations().length : 0;
    }

    /** Returns the distinct scopes of the reads and writes, apart from the implied read of existence. */
    List<LockScope> getScopes() {
        if (scopes == null) {
            Set<LockScope> distinct = getAccessCount() <= MAX_UNHASHED_COUNT
                    ? new ObjectArraySet<>(MAX_UNHASHED_COUNT)
                    : new LinkedHashSet<>();
            for (int kinds = writeKinds; kinds != 0; kinds &= kinds - 1) {
                distinct.add(new LockScope(true, Integer.lowestOneBit(kinds), ANY_NAME));
            }
            writes.forEach(mutation -> distinct.add(new LockScope(true, getKind(mutation), getName(mutation))));
            reads.forEach(condition -> distinct.add(new LockScope(false, getKind(condition), getName(condition))));
            scopes = List.copyOf(distinct);
        }
        return scopes;
    }

    /** Returns the lowest key of the edges written in {@code scope}. It is empty if one of them is removed or has no key yet. */
    byte[] findLowestEdgeKey(LockScope scope, EdgeKeySource edgeKeys) {
        if (writes.size() > MAX_KEYED_WRITE_COUNT) {
            return LOWEST_KEY;
        }
        byte[] lowestKey = null;
        for (Mutation mutation : writes) {
            if (getKind(mutation) == scope.kind()
                    && (scope.name().equals(ANY_NAME) || scope.name().equals(getName(mutation)))) {
                byte[] edgeKey = mutation instanceof Mutation.AddEdge addition ? edgeKeys.findEdgeKey(addition) : null;
                if (edgeKey == null) {
                    return LOWEST_KEY;
                }
                lowestKey = lowestKey == null || Arrays.compareUnsigned(edgeKey, lowestKey) < 0 ? edgeKey : lowestKey;
            }
        }
        return Objects.requireNonNull(lowestKey);
    }

    boolean conflictsWith(AccessSet other) {
        return invalidates(other) || other.invalidates(this);
    }

    /** Returns whether the writes change what the access set of the same key among {@code readers} reads. */
    public boolean invalidatesAny(List<AccessSet> readers) {
        return readers.stream().anyMatch(reader -> reader.key.equals(key) && invalidates(reader));
    }

    boolean invalidates(AccessSet reader) {
        if ((writeKinds & EXISTENCE) != 0) {
            return true;
        }
        if ((writeKinds & reader.readKinds) == 0) {
            return false;
        }
        if ((long) writes.size() * reader.reads.size() > MAX_COMPARISON_COUNT) {
            return true;
        }
        for (ReadCondition condition : reader.reads) {
            for (Mutation mutation : writes) {
                if (changes(mutation, condition)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean changes(Mutation mutation, ReadCondition condition) {
        return switch (condition) {
            case ReadCondition.Property property ->
                mutation instanceof Mutation.SetProperty set && set.key().equals(property.key());
            case ReadCondition.AllProperties properties ->
                mutation instanceof Mutation.SetProperty set
                        && !properties.excludedKeys().contains(set.key());
            case ReadCondition.Adjacency _, ReadCondition.AdjacencyRange _, ReadCondition.EdgeHalf _ ->
                (mutation instanceof Mutation.AddEdge add && EdgeRanges.coversEdge(condition, add.half(), add.edge()))
                        || (mutation instanceof Mutation.RemoveEdge remove
                                && EdgeRanges.coversEdge(condition, remove.half(), remove.edge()));
            case ReadCondition.VertexExistence _, ReadCondition.AssumedVertex _, ReadCondition.Claim _ -> false;
        };
    }

    /** Returns whether the writes can change this vertex's result of {@code query}. */
    boolean changes(VertexQuery query) {
        if ((writeKinds & EXISTENCE) != 0) {
            return true;
        }
        if ((writeKinds & PROPERTIES) != 0) {
            for (Mutation mutation : writes) {
                if (mutation instanceof Mutation.SetProperty set && usesKey(query, set.key())) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean usesKey(VertexQuery query, String key) {
        for (PropertyFilter filter : query.filters()) {
            if (filter.key().equals(key)) {
                return true;
            }
        }
        return query.returnsRecord()
                && (query.propertyKeys() == null || query.propertyKeys().contains(key));
    }

    /** Returns whether the writes can change this vertex's result of {@code query}. */
    boolean changes(AdjacencyQuery query) {
        if ((writeKinds & getEdgeKind(query.direction())) != 0) {
            for (Mutation mutation : writes) {
                if ((mutation instanceof Mutation.AddEdge add
                                && add.half() == query.direction()
                                && query.matches(add.edge()))
                        || (mutation instanceof Mutation.RemoveEdge remove
                                && remove.half() == query.direction()
                                && query.matches(remove.edge()))) {
                    return true;
                }
            }
        }
        return false;
    }
}
