package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.transaction.TransactionKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The prepares that wait for a reader of what they write. Read locks and search locks are shared, so overlapping ones might never all
 * be released. A waiting writer therefore excludes younger readers, which its commit would invalidate anyway.
 */
final class WaitingWriters {
    /** Bounds the work per prepare. The other writers exclude readers once they are among the oldest. */
    private static final int MAX_TESTED_WRITER_COUNT = 16;

    private final NavigableMap<TransactionKey, Writer> writers = new TreeMap<>(TransactionKey.OLDEST_FIRST);
    private final SearchLocks searchLocks;

    private record Writer(
            WriteCandidates candidates, Map<Object, AccessSet> accessSetsByKey, PendingTransaction blocker) {}

    WaitingWriters(SearchLocks searchLocks) {
        this.searchLocks = searchLocks;
    }

    void add(TransactionKey key, List<Mutation> mutations, List<AccessSet> accessSets, PendingTransaction blocker) {
        Map<Object, AccessSet> accessSetsByKey = HashMap.newHashMap(accessSets.size());
        accessSets.forEach(accessSet -> accessSetsByKey.put(accessSet.key, accessSet));
        writers.put(key, new Writer(new WriteCandidates(mutations, accessSets), accessSetsByKey, blocker));
    }

    void remove(TransactionKey key) {
        writers.remove(key);
    }

    /**
     * Returns whether one slice finds a writer that is older than {@code key} and may add a match to one of {@code searches}. A writer that
     * needs more slices excludes searches as a tentative request of {@link SearchLocks}.
     */
    boolean excludesSearch(TransactionKey key, List<SearchCondition> searches) {
        if (writers.isEmpty() || searches.isEmpty()) {
            return false;
        }
        MatchTest.Slice slice = new MatchTest.Slice();
        return streamOlderWriters(key)
                .anyMatch(writer ->
                        searchLocks.createTest(writer.candidates, searches).runSlice(slice) == MatchTest.Outcome.MATCH);
    }

    /** Returns one of {@code accessSets} whose reads a writer that is older than {@code key} invalidates, or null. */
    @Nullable
    AccessSet findExcludedRead(TransactionKey key, List<AccessSet> accessSets) {
        if (writers.isEmpty()) {
            return null;
        }
        for (Writer writer : streamOlderWriters(key).toList()) {
            for (AccessSet accessSet : accessSets) {
                AccessSet written = writer.accessSetsByKey.get(accessSet.key);
                if (written != null && written.invalidates(accessSet)) {
                    return accessSet;
                }
            }
        }
        return null;
    }

    /** Omits a writer whose blocker is in recovery, which an outage can prolong without a limit. */
    private Stream<Writer> streamOlderWriters(TransactionKey key) {
        return writers.headMap(key).values().stream()
                .limit(MAX_TESTED_WRITER_COUNT)
                .filter(writer -> writer.blocker.phase != PendingTransaction.Phase.RECOVERING);
    }
}
