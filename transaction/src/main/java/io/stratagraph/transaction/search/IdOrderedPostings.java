package io.stratagraph.transaction.search;

import io.stratagraph.model.ElementId;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The postings of an ordered scan, with those of each key in Gremlin's order of ids, so that {@code order().by(key).by(id)} verifies
 * no more candidates than it returns.
 *
 * <p>A small group of ties is sorted in memory. A large one is read again by itself: an index lists integer ids in their order, so
 * those stream; it lists strings by length, so each pass over them selects the next few.
 */
final class IdOrderedPostings implements PostingSource {
    private static final int MIN_PAGE_SIZE = 64;
    private static final int MAX_SORTED_TIE_COUNT = 1024;
    private static final int MAX_SELECTED_COUNT = 65_536;
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    /** The first byte of the encoding of a string id, which is above that of every integer. */
    private static final byte STRING_ID_TAG = ElementId.CODEC.toBytes(ElementId.of(""))[0];

    /** A part of the sequence. */
    private interface Part {
        /** Appends to {@code readyPostings}, and returns whether the part has ended. */
        CompletableFuture<Boolean> advance();
    }

    private final SearchOrder order;
    private final Comparator<ElementId> idOrder;
    private final byte @Nullable [] cursorKey;
    private final ArrayDeque<Part> parts = new ArrayDeque<>();
    private final ArrayDeque<byte[]> readyPostings = new ArrayDeque<>();
    private int pageSize;

    IdOrderedPostings(CandidateSource source, SearchOrder order) {
        this.order = order;
        this.idOrder = order.createIdComparator();

        SearchOrder.Cursor cursor = order.cursor();
        this.cursorKey = cursor == null ? null : source.getScan().findOrderedKey(cursor.value());
        parts.add(new SmallGroups(source));
    }

    @Override
    public CompletableFuture<List<byte[]>> take(int count, long maxByteCount) {
        if (readyPostings.size() < count && !parts.isEmpty() && (readyPostings.isEmpty() || count <= MIN_PAGE_SIZE)) {
            pageSize = Math.clamp(Math.max(count + 1L, 4L * pageSize), MIN_PAGE_SIZE, SearchRequest.MAX_POSTING_COUNT);
            Part part = parts.getFirst();
            return part.advance().thenCompose(hasEnded -> {
                if (hasEnded) {
                    parts.remove(part);
                }
                return readyPostings.isEmpty() && !hasEnded
                        ? CompletableFuture.completedFuture(List.of())
                        : take(count, maxByteCount);
            });
        }
        List<byte[]> postings = new ArrayList<>();
        for (long byteCount = 0; postings.size() < count && byteCount < maxByteCount && !readyPostings.isEmpty(); ) {
            postings.add(readyPostings.remove());
            byteCount += postings.getLast().length;
        }
        return CompletableFuture.completedFuture(postings);
    }

    @Override
    public boolean isExhausted() {
        return readyPostings.isEmpty() && parts.isEmpty();
    }

    private boolean passesCursor(byte[] posting) {
        return cursorKey == null
                || !hasKey(posting, cursorKey)
                || Objects.requireNonNull(order.cursor()).idTest().test(Postings.getVertexId(posting));
    }

    private static boolean hasKey(byte[] posting, byte[] key) {
        return Arrays.mismatch(key, posting) == key.length;
    }

    private static byte[] appendByte(byte[] key, int value) {
        byte[] bytes = Arrays.copyOf(key, key.length + 1);
        bytes[key.length] = (byte) value;
        return bytes;
    }

    /** The postings up to the first large group of ties. */
    private final class SmallGroups implements Part {
        private final CandidateSource source;
        private final List<byte[]> ties = new ArrayList<>();
        private byte[] key = {};

        SmallGroups(CandidateSource source) {
            this.source = source;
        }

        @Override
        public CompletableFuture<Boolean> advance() {
            return source.take(pageSize, MAX_BUFFERED_BYTES).thenApply(postings -> {
                for (byte[] posting : postings) {
                    if (ties.isEmpty() || !hasKey(posting, key)) {
                        finishGroup();
                        key = Postings.getKey(posting);
                    }
                    ties.add(posting);
                }
                if (source.isExhausted()) {
                    finishGroup();
                    return true;
                }
                boolean isLarge = ties.size() > Math.min(MAX_SORTED_TIE_COUNT, MAX_BUFFERED_BYTES / (key.length + 1));
                if (isLarge) {
                    splitAtGroup();
                }
                return isLarge;
            });
        }

        private void finishGroup() {
            ties.stream()
                    .filter(IdOrderedPostings.this::passesCursor)
                    .sorted(Comparator.comparing(Postings::getVertexId, idOrder))
                    .forEach(readyPostings::add);
            ties.clear();
        }

        private void splitAtGroup() {
            boolean hasDescendingIds = order.ties() == SearchOrder.Ties.DESCENDING_ID;
            byte[] firstString = appendByte(key, STRING_ID_TAG);
            KeyRange group = KeyRange.ofPrefix(key);
            CandidateSource integers = source.openRanges(
                    KeyRanges.of(new KeyRange(key, firstString)),
                    hasDescendingIds ? CandidateSource.Order.DESCENDING : CandidateSource.Order.ASCENDING);
            List<Part> idParts = List.of(
                    () -> streamPostings(integers),
                    new StringIds(source, KeyRanges.of(new KeyRange(firstString, group.to()))));
            parts.addAll(hasDescendingIds ? idParts.reversed() : idParts);
            parts.add(new SmallGroups(source.openAfterKey(key)));
        }
    }

    private CompletableFuture<Boolean> streamPostings(CandidateSource source) {
        return source.take(pageSize, MAX_BUFFERED_BYTES).thenApply(postings -> {
            postings.stream().filter(this::passesCursor).forEach(readyPostings::add);
            return source.isExhausted();
        });
    }

    /** The postings of one key that have string ids. */
    private final class StringIds implements Part {
        private final CandidateSource parent;
        private final KeyRanges ranges;

        /** The first postings after {@code lastId} that the current pass has read. */
        private final TreeMap<ElementId, byte[]> selected = new TreeMap<>(idOrder);

        private @Nullable CandidateSource pass;
        private @Nullable ElementId lastId;
        private int capacity = MAX_SORTED_TIE_COUNT;
        private boolean hasOmittedPosting;

        StringIds(CandidateSource parent, KeyRanges ranges) {
            this.parent = parent;
            this.ranges = ranges;
        }

        @Override
        public CompletableFuture<Boolean> advance() {
            CandidateSource source = pass == null ? parent.openRanges(ranges, CandidateSource.Order.NONE) : pass;
            pass = source;
            return source.take(SearchRequest.MAX_POSTING_COUNT, MAX_BUFFERED_BYTES)
                    .thenApply(postings -> {
                        postings.forEach(this::offerPosting);
                        return source.isExhausted() && finishPass();
                    });
        }

        private void offerPosting(byte[] posting) {
            ElementId id = Postings.getVertexId(posting);
            if ((lastId == null || idOrder.compare(id, lastId) > 0) && passesCursor(posting)) {
                selected.put(id, posting);
                // The number of postings never shrinks, so none is added after one that precedes it was omitted.
                if (selected.size()
                        > (hasOmittedPosting
                                ? capacity
                                : Math.min(capacity, 1 + MAX_BUFFERED_BYTES / posting.length))) {
                    selected.pollLastEntry();
                    capacity = selected.size();
                    hasOmittedPosting = true;
                }
            }
        }

        /** Returns whether the pass has selected all remaining postings. */
        private boolean finishPass() {
            boolean isLast = !hasOmittedPosting;
            readyPostings.addAll(selected.values());
            lastId = isLast ? null : selected.lastKey();
            selected.clear();
            pass = null;
            hasOmittedPosting = false;
            capacity = Math.min(8 * capacity, MAX_SELECTED_COUNT);
            return isLast;
        }
    }
}
