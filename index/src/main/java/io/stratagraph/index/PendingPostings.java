package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The postings that the pending writes of one shard would make live. They are sorted, so a search visits only those in its range. */
final class PendingPostings {
    /** Per index id, how often each posting was added. */
    private final Map<Integer, NavigableMap<byte[], Integer>> countsByIndex = new HashMap<>();

    void addRecords(List<IntentRecord> records) {
        changeCounts(records, 1);
    }

    /** Undoes one call of {@link #addRecords}. */
    void removeRecords(List<IntentRecord> records) {
        changeCounts(records, -1);
    }

    /** Visits at least the postings that can be on the page of {@code request}, whose ranges must not be empty, and the next one. */
    void forEachCandidate(SearchRequest request, Consumer<byte[]> visitor) {
        List<KeyRange> ranges = request.ranges().ranges();
        NavigableSet<byte[]> postings = getCounts(request.indexId())
                .navigableKeySet()
                .subSet(ranges.getFirst().from(), true, ranges.getLast().to(), false);
        long remainingCount =
                request.fuzzyWord() == null ? Math.max(1, request.maxPostingCount()) + 1L : Long.MAX_VALUE;
        for (byte[] posting : request.descending() ? postings.descendingSet() : postings) {
            if (request.ranges().contains(posting)) {
                visitor.accept(posting);
                if (--remainingCount == 0) {
                    return;
                }
            }
        }
    }

    private void changeCounts(List<IntentRecord> records, int delta) {
        for (IntentRecord record : records) {
            getCounts(record.indexId())
                    .merge(
                            Postings.encode(record),
                            delta,
                            (count, change) -> count + change == 0 ? null : count + change);
        }
    }

    private NavigableMap<byte[], Integer> getCounts(int indexId) {
        return countsByIndex.computeIfAbsent(indexId, _ -> new TreeMap<>(Postings.ASCENDING));
    }
}
