package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.WordTestBudget;
import io.stratagraph.model.query.WriteIndex;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.RowStub;
import io.stratagraph.storage.format.VertexRow;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a partition's {@link UndoLog} in slices, for an element that has come to match a search since a timestamp.
 *
 * <p>A vertex is tested whole after each change that may complete a match. Commits apply out of order, so that includes a change
 * at or below the timestamp that was applied after a later one.
 */
public final class SearchValidation {
    private static final int MAX_SLICE_CHUNK_COUNT = 4;

    /** Bounds the pairs of a change and a search that one slice tests. */
    private static final int MAX_SLICE_TEST_COUNT = 4096;

    /** Testing fewer searches against each change costs less than sorting the changed values. */
    private static final int MIN_INDEXED_SEARCH_COUNT = 4;

    private final SearchMatcher matcher;
    private final VersionedStore store;
    private final KeyLayout layout;
    private final NameDictionary names;
    private final EdgeFormat edgeFormat;
    private final List<SearchCondition> searches;
    private final boolean findsEdges;
    private final long startTimestamp;

    /** The {@linkplain KeyLayout#getHeader headers} of the rows that got a part of a match above {@link #startTimestamp}. */
    private final LongSet changedHeaders = new LongOpenHashSet();

    /** The changes below this address are tested. */
    private long address;

    /** The untested candidates in [address, readAddress). They are valid while {@link #address} is retained. */
    private final Deque<Change> candidates = new ArrayDeque<>();

    private long readAddress;

    SearchValidation(
            SearchMatcher matcher,
            VersionedStore store,
            KeyLayout layout,
            NameDictionary names,
            List<SearchCondition> searches,
            long startTimestamp) {
        this.matcher = matcher;
        this.store = store;
        this.layout = layout;
        this.names = names;
        this.edgeFormat = new EdgeFormat(layout, names);
        this.searches = searches;
        this.findsEdges = searches.stream().anyMatch(SearchCondition::findsEdges);
        this.startTimestamp = startTimestamp;
        this.address = store.findHistoryStart(startTimestamp);
        this.readAddress = address;
    }

    /** Returns whether {@link #testNextSlice} has been given every applied change. */
    public boolean isCurrent() {
        return address == store.getEndAddress();
    }

    /** Returns whether the next changes add a match. The result may be complete at once, and fails if history cannot tell. */
    public CompletableFuture<Boolean> testNextSlice() {
        if (!store.isRetained(address)) {
            return CompletableFuture.failedFuture(StratagraphException.retryable(
                    "the snapshot at timestamp=%d %s, which heavy writes or a change of leader shorten; keep the transaction shorter"
                            .formatted(startTimestamp, StorageMethods.EXPIRED_SNAPSHOT_CAUSE)));
        }
        if (candidates.isEmpty()) {
            readCandidates();
        }
        WordTestBudget budget = WordTestBudget.createSmall();
        List<SearchCondition> limitedSearches = budget.limitSearches(searches);
        Set<byte[]> longRowKeys = new TreeSet<>(Arrays::compareUnsigned);
        for (int testCount = 0;
                testCount < MAX_SLICE_TEST_COUNT && !candidates.isEmpty();
                testCount += searches.size()) {
            Change change = candidates.removeFirst();
            if (!change.isDeletion() && addsMatch(change, limitedSearches, budget, longRowKeys)) {
                return CompletableFuture.completedFuture(true);
            }
        }
        address = candidates.isEmpty() ? readAddress : address;
        return matcher.testNewestRows(longRowKeys, searches, budget);
    }

    private void readCandidates() {
        List<Change> changes = new ArrayList<>();
        for (int count = 0; count < MAX_SLICE_CHUNK_COUNT && readAddress != store.getEndAddress(); count++) {
            readAddress = store.readChunk(readAddress, changes);
        }
        candidates.addAll(searches.size() < MIN_INDEXED_SEARCH_COUNT ? changes : selectCandidates(changes));
    }

    /** Omits changes for which {@link #addsMatch} would return false and record nothing. */
    private List<Change> selectCandidates(List<Change> changes) {
        BitSet elements = new BitSet();
        BitSet updates = new BitSet();
        WriteIndex<Change> index = new WriteIndex<>(changes, this::decodeWrittenValues);
        for (SearchCondition search : searches) {
            elements.or(index.findElements(search));
            updates.or(index.findUpdates(search));
        }
        List<Change> selected = new ArrayList<>();
        for (int changeIndex = 0; changeIndex < changes.size(); changeIndex++) {
            Change change = changes.get(changeIndex);
            if (change.hasDelta() ? updates.get(changeIndex) : (elements.get(changeIndex) || lacksRow(change))) {
                selected.add(change);
            }
        }
        return selected;
    }

    private List<PropertyValue> decodeWrittenValues(Change change, String key) {
        int space = change.getSpaceOrdinal(layout);
        if (change.isDeletion()) {
            return List.of();
        }
        if (space == KeySpace.OUT_EDGE.ordinal() && findsEdges) {
            return WriteIndex.getEdgeValues(decodeEdge(change), key);
        }
        if (space != KeySpace.VERTEX.ordinal() || (!change.hasDelta() && lacksRow(change))) {
            return List.of();
        }
        byte[] delta = change.copyDelta();
        VertexRow fields = delta == null
                ? VertexRow.open(Slice.of(Objects.requireNonNull(change.copyAfter())))
                : VertexRow.openFields(delta);
        List<PropertyValue> values = new ArrayList<>(0);
        while (fields.nextField()) {
            if (fields.readName(names).equals(key)) {
                values.addAll(fields.decodeValues());
            }
        }
        return values;
    }

    private static boolean lacksRow(Change change) {
        byte[] row = change.copyAfter();
        return row == null || row.length == 0 || RowStub.isMarked(Slice.of(row));
    }

    private EdgeRecord decodeEdge(Change change) {
        return edgeFormat.decode(change.copyKey(), Objects.requireNonNull(change.copyAfter()));
    }

    /**
     * The log lacks the value of a {@linkplain UnwrittenRows long row}, so its key is added to {@code longRowKeys} instead. So is that of
     * a row that may have exceeded the {@code budget} of {@code limitedSearches}.
     */
    private boolean addsMatch(
            Change change, List<SearchCondition> limitedSearches, WordTestBudget budget, Set<byte[]> longRowKeys) {
        int space = change.getSpaceOrdinal(layout);
        if (space == KeySpace.OUT_EDGE.ordinal() && findsEdges && change.getTimestamp() > startTimestamp) {
            EdgeRecord edge = decodeEdge(change);
            return limitedSearches.stream().anyMatch(search -> search.matches(edge));
        }
        if (space != KeySpace.VERTEX.ordinal() || !mayCompleteMatch(change, limitedSearches)) {
            return false;
        }
        Slice row = Slice.of(Objects.requireNonNull(change.copyAfter()));
        boolean mayMatch = SearchMatcher.mayMatchRow(row, names, limitedSearches);
        if (row.isEmpty() || (mayMatch && budget.hasAssumedMatch())) {
            longRowKeys.add(change.copyKey());
            return false;
        }
        return mayMatch;
    }

    private boolean mayCompleteMatch(Change change, List<SearchCondition> limitedSearches) {
        long header = change.getKeyHeader(layout);
        if (change.getTimestamp() <= startTimestamp && !changedHeaders.contains(header)) {
            return false;
        }
        byte[] delta = change.copyDelta();
        if (delta == null) {
            return true;
        }
        for (VertexRow fields = VertexRow.openFields(delta); fields.nextField(); ) {
            String key = fields.readName(names);
            for (SearchCondition search : limitedSearches) {
                if (search.testsKey(key) && search.mayGainMatch(key, fields.decodeValues())) {
                    changedHeaders.add(header);
                    return true;
                }
            }
        }
        return false;
    }
}
