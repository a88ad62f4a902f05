package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.value.GremlinValues;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Computes one page of any {@link AdjacencyQuery} at one vertex, within a budget of examined entries.
 *
 * <p>A <b>pass</b> visits the lists in key order. Key ranges only narrow a pass; the filters decide.
 * An unordered query is one pass. An ordered query makes one pass per batch of results, which selects the first edges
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

    private record Candidate(StoredEntry entry, EdgeRecord edge, Object orderValue) {
        int getByteCount() {
            return entry.key().length + entry.value().length;
        }
    }

    private final AdjacencyQuery query;
    private final EdgeFormat format;
    private final AdjacencySnapshot snapshot;
    private final AdjacencyCursor start;
    private final byte @Nullable [] neighbor;
    private final @Nullable Candidate lastReturned;
    private final TreeSet<Candidate> candidates = new TreeSet<>(this::compareCandidates);
    private final List<ElementId> neighbors = new ArrayList<>();
    private final List<EdgeRecord> edges = new ArrayList<>();
    private final @Nullable String summarizedKey;
    private final NumberSummary summary = new NumberSummary();
    private long candidateBytes;
    private int pageCount;
    private int budget;
    private byte[] scannedKey;
    /** Set when the rest of the current list cannot contribute to this page. */
    private boolean listFinished;

    /** The property by which the current list is sorted. */
    private @Nullable String orderProperty;

    AdjacencyScan(
            AdjacencyQuery query, EdgeFormat format, AdjacencySnapshot snapshot, AdjacencyCursor start, int budget) {
        this.query = query;
        this.format = format;
        this.snapshot = snapshot;
        this.start = start;
        this.budget = budget;
        neighbor = query.neighbor() == null ? null : ElementId.CODEC.toBytes(query.neighbor());
        summarizedKey = query.getSummarizedKey();
        scannedKey = start.scannedKey();
        lastReturned = start.lastReturned().isEmpty()
                ? null
                : decodeCandidate(start.lastReturned().getFirst());
        start.candidates().forEach(entry -> addCandidate(decodeCandidate(entry)));
    }

    /** Returns the page; its cursor, if any, has {@code epoch}. */
    AdjacencyPage readPage(long epoch) {
        boolean passFinished = runPass();
        AdjacencyCursor next = null;
        if (!passFinished) {
            List<StoredEntry> entries =
                    candidates.stream().map(Candidate::entry).toList();
            next = new AdjacencyCursor(epoch, getReturnedCount(), scannedKey, start.lastReturned(), entries);
        } else if (!candidates.isEmpty()) {
            candidates.forEach(candidate -> addToPage(candidate.entry.key(), candidate.edge));
            if (isBatchFull() && getReturnedCount() < query.limit()) {
                List<StoredEntry> last = List.of(candidates.last().entry);
                next = new AdjacencyCursor(epoch, getReturnedCount(), new byte[0], last, List.of());
            }
        }
        return new AdjacencyPage(
                pageCount,
                neighbors,
                edges,
                summarizedKey == null ? null : summary,
                next == null ? null : AdjacencyCursor.CODEC.toBytes(next));
    }

    int getRemainingBudget() {
        return budget;
    }

    /** Returns false if the budget ran out first. */
    private boolean runPass() {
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

    private boolean scanList(EdgeList list, boolean resumesList) {
        orderProperty = format.getOrderProperty(list.prefix());
        PropertyOrder order = query.order();
        boolean sorted = order != null && order.key().equals(orderProperty);
        boolean reverse = sorted && !Objects.requireNonNull(order).descending();
        KeyRange range = selectRange(list);
        if (sorted && lastReturned != null) {
            range = KeyLayout.startsWith(lastReturned.entry.key(), list.prefix())
                    ? range.startAfter(lastReturned.entry.key(), reverse)
                    : range.limitValues(list, lastReturned.orderValue, !reverse);
        }
        if (resumesList) {
            range = range.startAfter(start.scannedKey(), reverse);
        }
        listFinished = false;
        if (neighbor != null && orderProperty != null && !list.complete() && query.direction() == Direction.OUT) {
            return scanThroughLookupKeys(list, range, neighbor, sorted, reverse);
        }
        return scanRange(list, range, sorted, reverse);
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
                scannedKey = cursor.getKey();
                budget--;
                if (query.order() == null) {
                    examineUnordered(list, cursor);
                } else {
                    examineOrdered(cursor, sorted);
                }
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

    /** Decodes only what the filters and the output use. */
    private void examineUnordered(EdgeList list, EntryCursor cursor) {
        ByteReader entryKey = Slice.of(scannedKey).skip(list.prefix().length).newReader();
        Object orderValue = list.orderType().decode(entryKey);
        if (neighbor != null && !ElementId.readFrom(entryKey).equals(query.neighbor())) {
            return;
        }
        boolean returnsEdges = query.output() == AdjacencyQuery.Output.EDGES;
        byte[] value = returnsEdges || summarizedKey != null || !query.filters().isEmpty()
                ? readValue(cursor)
                : Slice.EMPTY.array();
        for (PropertyFilter filter : query.filters()) {
            Object property = findProperty(filter.key(), orderValue, value);
            if (property == null || !filter.testValue(property)) {
                return;
            }
        }
        if (summarizedKey != null) {
            summary.addValue(findProperty(summarizedKey, orderValue, value));
        }
        addToPage(scannedKey, returnsEdges ? format.decode(scannedKey, value) : null);
        listFinished = getReturnedCount() >= query.limit();
    }

    private @Nullable Object findProperty(String name, @Nullable Object orderValue, byte[] value) {
        return name.equals(orderProperty) ? orderValue : format.findProperty(value, name);
    }

    private void examineOrdered(EntryCursor cursor, boolean sorted) {
        StoredEntry entry = new StoredEntry(scannedKey, readValue(cursor));
        EdgeRecord edge = format.decode(entry.key(), entry.value());
        if (!query.matches(edge)) {
            return;
        }
        Candidate candidate = createCandidate(entry, edge);
        if (lastReturned == null || compareCandidates(candidate, lastReturned) > 0) {
            addCandidate(candidate);
            listFinished = sorted && isBatchFull() && compareCandidates(candidate, candidates.last()) >= 0;
        }
    }

    private void addCandidate(Candidate candidate) {
        if (candidates.add(candidate)) {
            candidateBytes += candidate.getByteCount();
        }
        while (candidates.size() > getBatchSize()
                || candidateBytes - candidates.last().getByteCount() >= MAX_ORDERED_BATCH_BYTES) {
            candidateBytes -= candidates.removeLast().getByteCount();
        }
    }

    private boolean isBatchFull() {
        return candidates.size() == getBatchSize() || candidateBytes >= MAX_ORDERED_BATCH_BYTES;
    }

    private byte[] readValue(EntryCursor cursor) {
        byte[] value = cursor.getValue();
        budget -= value.length / VALUE_BYTES_PER_ENTRY;
        return value;
    }

    private void addToPage(byte[] key, @Nullable EdgeRecord edge) {
        pageCount++;
        switch (query.output()) {
            case NEIGHBORS -> neighbors.add(format.getNeighbor(key));
            case EDGES -> edges.add(EdgeFormat.project(Objects.requireNonNull(edge), query.propertyKeys()));
            case COUNT ->
                summary.addValue(
                        edge == null || summarizedKey == null
                                ? null
                                : edge.properties().get(summarizedKey));
        }
    }

    private int getReturnedCount() {
        return start.returnedCount() + pageCount;
    }

    private int getBatchSize() {
        return Math.min(MAX_ORDERED_BATCH_SIZE, query.limit() - start.returnedCount());
    }

    private Candidate decodeCandidate(StoredEntry entry) {
        return createCandidate(entry, format.decode(entry.key(), entry.value()));
    }

    private Candidate createCandidate(StoredEntry entry, EdgeRecord edge) {
        Object orderValue =
                edge.properties().get(Objects.requireNonNull(query.order()).key());
        return new Candidate(entry, edge, Objects.requireNonNull(orderValue));
    }

    /** Agrees with the key order of a sorted list, in the direction in which it is read. */
    private int compareCandidates(Candidate left, Candidate right) {
        PropertyOrder order = Objects.requireNonNull(query.order());
        int comparison = order.descending()
                ? compareValues(right.orderValue, left.orderValue)
                : compareValues(left.orderValue, right.orderValue);
        return comparison != 0 ? comparison : order.compareTiedEdges(left.edge, right.edge);
    }

    /**
     * Refines Gremlin's order to a transitive one, which paging needs. Gremlin rounds one of two numbers of different
     * types, so two different integers can both equal one float.
     */
    private static int compareValues(Object left, Object right) {
        if (left.getClass() == right.getClass() || !(left instanceof Number first && right instanceof Number second)) {
            return GremlinValues.compareForOrder(left, right);
        }
        int comparison = GremlinValues.compareForOrder(first.doubleValue(), second.doubleValue());
        return comparison != 0 || !Double.isFinite(first.doubleValue())
                ? comparison
                : toDecimal(first).compareTo(toDecimal(second));
    }

    private static BigDecimal toDecimal(Number number) {
        return number instanceof Float ? BigDecimal.valueOf(number.doubleValue()) : new BigDecimal(number.toString());
    }
}
