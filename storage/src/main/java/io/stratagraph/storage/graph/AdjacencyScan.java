package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.EncodedFilter;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.value.OrderType;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.StoredEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Computes one page of any {@link AdjacencyQuery} at one vertex, within a budget of examined entries.
 *
 * <p>A <b>pass</b> visits the lists in key order. Key ranges only narrow a pass; the filters decide.
 * An unordered query is one pass, and so is an ordered one if all lists are sorted by the query's key: it merges them.
 * Any other makes one pass per batch of results, which selects the first edges
 * after those already returned. It reads only that many from a list that is sorted by the query's key, and all of any
 * other list. A pass that exhausts the budget continues on the next page.
 *
 * <p>Invariant: {@code candidates} are the first of the pass's examined edges, up to the one that fills the batch by count
 * or by bytes. A full batch stays full, so it never admits an edge that follows one it has dropped.
 */
final class AdjacencyScan {
    private static final int MAX_ORDERED_BATCH_SIZE = 512;
    /** A page holds a batch, either as its result or in its cursor. */
    private static final int MAX_ORDERED_BATCH_BYTES = 1 << 20;
    /** A seek costs about as much as this many entries. */
    private static final int SEEK_COST = 32;
    /** Values of this many bytes cost one entry, which also bounds the size of a page. */
    private static final int VALUE_BYTES_PER_ENTRY = 256;

    private final AdjacencyQuery query;
    private final EncodedFilter[] filters;
    private final EdgeFormat format;
    private final AdjacencySnapshot snapshot;
    private final AdjacencyCursor start;
    private final byte @Nullable [] neighbor;
    private final @Nullable SortCandidate lastReturned;
    private final TreeSet<SortCandidate> candidates = new TreeSet<>(this::compareCandidates);
    private final AdjacencyPageWriter page;

    private long candidateBytes;

    private int budget;
    private byte[] scannedKey;
    /** Set when the rest of the current list cannot contribute to this page. */
    private boolean listFinished;

    /** The property by which the current list is sorted. */
    private @Nullable String orderProperty;

    AdjacencyScan(
            AdjacencyQuery query,
            EdgeFormat format,
            AdjacencySnapshot snapshot,
            AdjacencyCursor start,
            int budget,
            ByteWriter output) {
        this.query = query;
        this.filters = EncodedFilter.compileFilters(query.filters());
        this.format = format;
        this.snapshot = snapshot;
        this.start = start;
        this.budget = budget;
        neighbor = query.neighbor() == null ? null : ElementId.CODEC.toBytes(query.neighbor());
        page = new AdjacencyPageWriter(query, format, output);
        scannedKey = start.scannedKey();
        lastReturned = start.lastReturned().isEmpty()
                ? null
                : decodeCandidate(start.lastReturned().getFirst());
        start.candidates().forEach(entry -> addCandidate(decodeCandidate(entry)));
    }

    /** Writes the {@link AdjacencyPage}; its cursor, if any, has {@code epoch}. */
    void writePage(long epoch) {
        if (mayMergeLists() && tryMergeLists(epoch)) {
            return;
        }
        AdjacencyCursor next = null;
        if (!runPass()) {
            List<StoredEntry> entries =
                    candidates.stream().map(candidate -> candidate.entry).toList();
            next = new AdjacencyCursor(epoch, getReturnedCount(), scannedKey, start.lastReturned(), entries);
        } else if (!candidates.isEmpty()) {
            candidates.forEach(candidate -> addToPage(candidate.entry));
            if (isBatchFull() && getReturnedCount() < query.limit()) {
                List<StoredEntry> last = List.of(candidates.last().entry);
                next = new AdjacencyCursor(epoch, getReturnedCount(), new byte[0], last, List.of());
            }
        }
        endPage(next);
    }

    int getRemainingBudget() {
        return budget;
    }

    private boolean mayMergeLists() {
        PropertyOrder order = query.order();
        if (order == null
                || neighbor != null
                || start.scannedKey().length > 0
                || query.limit() == 0
                || !snapshot.knowsLists()) {
            return false;
        }
        for (EdgeList list : snapshot.getLists()) {
            if (!order.key().equals(format.getOrderProperty(list.prefix()))) {
                return false;
            }
        }
        return true;
    }

    /** Writes the page, unless the budget runs out among edges that tie with those of the earlier pages. */
    private boolean tryMergeLists(long epoch) {
        PropertyOrder order = Objects.requireNonNull(query.order());
        orderProperty = order.key();
        try (SortedListMerge merge = new SortedListMerge(this::compareCandidates)) {
            for (EdgeList list : snapshot.getLists()) {
                KeyRange range = selectSortedRange(list, !order.descending());
                if (!range.isEmpty()) {
                    merge.addList(list, snapshot.scan(list, range, !order.descending()));
                }
            }
            boolean isPastStart = lastReturned == null;
            AdjacencyCursor next = null;
            for (SortedListMerge.Source source = merge.findFirstSource();
                    source != null;
                    source = merge.findFirstSource()) {
                SortCandidate head = source.getHead();
                isPastStart = isPastStart || compareCandidates(head, Objects.requireNonNull(lastReturned)) > 0;
                budget--;
                if (isPastStart) {
                    streamEdge(source.list, head.entry.key(), source.cursor);
                } else if (budget <= 0) {
                    return false;
                }
                if (listFinished) {
                    break;
                }
                if (budget <= 0) {
                    next = new AdjacencyCursor(epoch, getReturnedCount(), new byte[0], List.of(head.entry), List.of());
                    break;
                }
                source.advanceCursor();
            }
            endPage(next);
            return true;
        }
    }

    private void endPage(@Nullable AdjacencyCursor next) {
        page.endPage(next == null ? null : AdjacencyCursor.CODEC.toBytes(next));
    }

    /** Returns false if the budget ran out first. */
    private boolean runPass() {
        if (!snapshot.knowsLists()) {
            return runPassWithoutLists();
        }
        for (EdgeList list : snapshot.getLists()) {
            if (getReturnedCount() >= query.limit()) {
                break;
            }
            boolean resumesList = KeyLayout.startsWith(start.scannedKey(), list.prefix());
            if (resumesList || Arrays.compareUnsigned(start.scannedKey(), list.prefix()) < 0) {
                if (!scanList(list, resumesList)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Visits the keys in the order of {@link #runPass}, so either accepts the other's cursor. */
    private boolean runPassWithoutLists() {
        byte[] nextKey = start.scannedKey();
        if (nextKey.length > 0) {
            EdgeList resumed = snapshot.describeList(nextKey);
            if (!scanList(resumed, true)) {
                return false;
            }
            nextKey = KeyPrefixes.getPrefixEnd(resumed.prefix());
        }
        for (KeyRange range : snapshot.listLabelRanges()) {
            nextKey = KeyLayout.max(nextKey, range.fromKey());
            while (range.containsKey(nextKey) && getReturnedCount() < query.limit()) {
                nextKey = scanNextLists(new KeyRange(nextKey, range.toKey()));
                if (nextKey == null) {
                    return false;
                }
            }
        }
        return true;
    }

    /**
     * Scans {@code range} through its first list that is sorted or selected by label, for which a cursor of its own may skip
     * entries. Returns the key at which to continue, or null if the budget ran out.
     */
    private byte @Nullable [] scanNextLists(KeyRange range) {
        orderProperty = null;
        listFinished = false;
        try (EntryCursor cursor = snapshot.scanKeys(range)) {
            while (cursor.next()) {
                EdgeList list = snapshot.describeList(cursor.getKey());
                if (list.orderType() != OrderType.NONE || !query.labels().isEmpty()) {
                    return scanList(list, false) ? KeyPrefixes.getPrefixEnd(list.prefix()) : null;
                }
                examineEntry(list, cursor, false);
                if (listFinished) {
                    break;
                }
                if (budget <= 0) {
                    return null;
                }
            }
        }
        return range.toKey();
    }

    private boolean scanList(EdgeList list, boolean resumesList) {
        orderProperty = format.getOrderProperty(list.prefix());
        PropertyOrder order = query.order();
        boolean sorted = order != null && order.key().equals(orderProperty);
        boolean reverse = sorted && !Objects.requireNonNull(order).descending();
        KeyRange range = sorted ? selectSortedRange(list, reverse) : selectRange(list);
        if (resumesList) {
            range = range.startAfter(start.scannedKey(), reverse);
        }
        listFinished = false;
        if (neighbor != null && orderProperty != null && !list.complete() && query.direction() == Direction.OUT) {
            return scanThroughLookupKeys(list, range, neighbor, sorted, reverse);
        }
        return scanRange(list, range, sorted, reverse);
    }

    /** Returns the range of a list that is sorted by the query's key. It may start with ties of {@code lastReturned}. */
    private KeyRange selectSortedRange(EdgeList list, boolean reverse) {
        KeyRange range = selectRange(list);
        if (lastReturned == null) {
            return range;
        }
        return KeyLayout.startsWith(lastReturned.entry.key(), list.prefix())
                ? range.startAfter(lastReturned.entry.key(), reverse)
                : range.limitValues(list, lastReturned.sortValue, !reverse);
    }

    private KeyRange selectRange(EdgeList list) {
        if (orderProperty == null) {
            return KeyRange.ofPrefix(neighbor == null ? list.prefix() : KeyLayout.concatenate(list.prefix(), neighbor));
        }
        KeyRange range = KeyRange.ofPrefix(list.prefix());
        for (PropertyFilter filter : query.filters()) {
            if (filter.key().equals(orderProperty)) {
                for (ValuePredicate predicate : filter.predicates()) {
                    range = range.narrow(list, predicate);
                }
            }
        }
        return range;
    }

    /** The look-up keys of one neighbor are in the order of the edge keys that they lead to. */
    private boolean scanThroughLookupKeys(
            EdgeList list, KeyRange range, byte[] encodedNeighbor, boolean sorted, boolean reverse) {
        KeyRange lookupRange = KeyRange.ofPrefix(format.getLookupPrefix(list.prefix(), encodedNeighbor));
        if (KeyLayout.startsWith(scannedKey, list.prefix())) {
            byte[] lookupKey = Objects.requireNonNull(format.getLookupKey(scannedKey));
            if (KeyLayout.startsWith(lookupKey, lookupRange.fromKey())) {
                lookupRange = reverse
                        ? new KeyRange(lookupRange.fromKey(), KeyLayout.getSuccessor(lookupKey))
                        : new KeyRange(lookupKey, lookupRange.toKey());
            }
        }
        try (EntryCursor lookupKeys = snapshot.scanLookupKeys(format, lookupRange, reverse)) {
            while (!listFinished && lookupKeys.next()) {
                byte[] keyPrefix = format.resolveLookupKey(lookupKeys.getKey(), encodedNeighbor.length);
                KeyRange parallelEdges = range.intersect(KeyRange.ofPrefix(keyPrefix));
                budget -= parallelEdges.isEmpty() ? 0 : SEEK_COST;
                if (!scanRange(list, parallelEdges, sorted, reverse)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Examines at least one entry, so that every page makes progress. */
    private boolean scanRange(EdgeList list, KeyRange range, boolean sorted, boolean reverse) {
        if (range.isEmpty()) {
            return true;
        }
        try (EntryCursor cursor = snapshot.scan(list, range, reverse)) {
            while (cursor.next()) {
                examineEntry(list, cursor, sorted);
                if (listFinished) {
                    return true;
                }
                if (budget <= 0) {
                    return false;
                }
            }
        }
        return true;
    }

    private void examineEntry(EdgeList list, EntryCursor cursor, boolean sorted) {
        scannedKey = cursor.getKey();
        budget--;
        if (query.order() == null) {
            streamEdge(list, scannedKey, cursor);
        } else {
            examineOrdered(list, cursor, sorted);
        }
    }

    /** Decodes only what the filters and the output use. */
    private void streamEdge(EdgeList list, byte[] key, EntryCursor cursor) {
        ByteReader entryKey = list.readEntryKey(key);
        Object orderValue = list.orderType().decode(entryKey);
        int neighborOffset = entryKey.getPosition();
        if (!hasNeighbor(key, neighborOffset)) {
            return;
        }
        byte[] value = page.needsValues() || !query.filters().isEmpty() ? readValue(cursor) : Slice.EMPTY.array();
        if (passesFilters(orderValue, value)) {
            page.addEdge(list, key, value, orderValue, neighborOffset);
            listFinished = getReturnedCount() >= query.limit();
        }
    }

    /** The encoding of ids is prefix-free. */
    private boolean hasNeighbor(byte[] key, int neighborOffset) {
        return neighbor == null
                || Arrays.equals(
                        key,
                        neighborOffset,
                        Math.min(key.length, neighborOffset + neighbor.length),
                        neighbor,
                        0,
                        neighbor.length);
    }

    private boolean passesFilters(@Nullable Object orderValue, byte[] value) {
        for (int index = 0; index < filters.length; index++) {
            PropertyFilter filter = query.filters().get(index);
            if (filter.key().equals(orderProperty)) {
                if (orderValue == null || !filter.testValue(orderValue)) {
                    return false;
                }
                continue;
            }
            int offset = format.findPropertyOffset(value, filter.key());
            if (offset < 0 || !filters[index].testValue(value, offset)) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Object findProperty(String name, @Nullable Object orderValue, byte[] value) {
        return name.equals(orderProperty) ? orderValue : format.findProperty(value, name);
    }

    private void examineOrdered(EdgeList list, EntryCursor cursor, boolean sorted) {
        ByteReader entryKey = list.readEntryKey(scannedKey);
        Object orderValue = list.orderType().decode(entryKey);
        byte[] value = readValue(cursor);
        Object sortValue = findProperty(Objects.requireNonNull(query.order()).key(), orderValue, value);
        if (sortValue == null
                || !hasNeighbor(scannedKey, entryKey.getPosition())
                || !passesFilters(orderValue, value)) {
            return;
        }
        SortCandidate candidate = new SortCandidate(new StoredEntry(scannedKey, value), sortValue);
        if (lastReturned == null || compareCandidates(candidate, lastReturned) > 0) {
            addCandidate(candidate);
            listFinished = sorted && isBatchFull() && compareCandidates(candidate, candidates.last()) >= 0;
        }
    }

    private void addCandidate(SortCandidate candidate) {
        if (candidates.add(candidate)) {
            candidateBytes += measureCandidate(candidate);
        }
        while (candidates.size() > getBatchSize()
                || candidateBytes - measureCandidate(candidates.last()) >= MAX_ORDERED_BATCH_BYTES) {
            candidateBytes -= measureCandidate(candidates.removeLast());
        }
    }

    private long measureCandidate(SortCandidate candidate) {
        return candidate.getByteCount() + format.measureValueExpansion(candidate.entry.value());
    }

    private boolean isBatchFull() {
        return candidates.size() == getBatchSize() || candidateBytes >= MAX_ORDERED_BATCH_BYTES;
    }

    private byte[] readValue(EntryCursor cursor) {
        byte[] value = cursor.getValue();
        budget -= (int) ((value.length + format.measureValueExpansion(value)) / VALUE_BYTES_PER_ENTRY);
        return value;
    }

    private void addToPage(StoredEntry entry) {
        EdgeList list = snapshot.describeList(entry.key());
        ByteReader entryKey = list.readEntryKey(entry.key());
        Object orderValue = list.orderType().decode(entryKey);
        page.addEdge(list, entry.key(), entry.value(), orderValue, entryKey.getPosition());
    }

    private int getReturnedCount() {
        return start.returnedCount() + page.getEdgeCount();
    }

    private int getBatchSize() {
        return Math.min(MAX_ORDERED_BATCH_SIZE, query.limit() - start.returnedCount());
    }

    private SortCandidate decodeCandidate(StoredEntry entry) {
        String sortKey = Objects.requireNonNull(query.order()).key();
        return new SortCandidate(
                entry, Objects.requireNonNull(format.findProperty(entry.key(), entry.value(), sortKey)));
    }

    private int compareCandidates(SortCandidate left, SortCandidate right) {
        return left.compareTo(right, Objects.requireNonNull(query.order()), format);
    }
}
