package io.stratagraph.index;

import io.stratagraph.protocol.index.FuzzyMatcher;
import io.stratagraph.protocol.index.FuzzyWord;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one page of a search from a cursor, with a bounded amount of work. */
final class PageReader {
    /** In units of one step of the cursor; a few milliseconds. */
    private static final int MAX_WORK = 2 * SearchRequest.MAX_POSTING_COUNT;

    private static final int SEEK_WORK = 16;

    /** Ends a page of large postings at about 512 KiB. */
    private static final int POSTING_BYTES_PER_WORK = 64;

    private final boolean descending;
    private final int maxPostingCount;
    /** In the direction of the scan. */
    private final List<KeyRange> ranges;

    private final KeyRange bounds;
    private final @Nullable FuzzyMatcher fuzzyMatcher;
    private int rangeIndex;

    /** Prepares to read {@code request}, whose ranges must not be empty. */
    PageReader(SearchRequest request) {
        this(request, 0);
    }

    /** Reads {@code extraPostingCount} more postings than {@code request} asks for. */
    PageReader(SearchRequest request, int extraPostingCount) {
        List<KeyRange> ascending = request.ranges().ranges();
        FuzzyWord fuzzyWord = request.fuzzyWord();
        descending = request.descending();
        maxPostingCount = Math.clamp(request.maxPostingCount(), 1, SearchRequest.MAX_POSTING_COUNT) + extraPostingCount;
        ranges = descending ? ascending.reversed() : ascending;
        bounds = new KeyRange(ascending.getFirst().from(), ascending.getLast().to());
        fuzzyMatcher = fuzzyWord == null ? null : new FuzzyMatcher(fuzzyWord);
    }

    /** Returns the range that the cursor must cover. */
    KeyRange getBounds() {
        return bounds;
    }

    /** Returns the part of {@link #getBounds} for which {@code page} is complete. */
    KeyRange getCoveredRange(SearchPage page) {
        byte[] last = page.cursor();
        if (last == null) {
            return bounds;
        }
        return descending
                ? new KeyRange(last, bounds.to())
                : new KeyRange(bounds.from(), Arrays.copyOf(last, last.length + 1));
    }

    /** {@code lastPosting}, unless null, is the last that {@code cursor} is sure to have; the next page continues after it. */
    SearchPage read(LayeredCursor cursor, byte @Nullable [] lastPosting) {
        List<byte[]> postings = new ArrayList<>();
        byte[] previous = null;
        int work = 0;
        for (byte[] posting = cursor.next(); posting != null; posting = cursor.next()) {
            if (lastPosting != null && Postings.getOrder(descending).compare(posting, lastPosting) > 0) {
                break;
            }
            if (postings.size() == maxPostingCount || work >= MAX_WORK) {
                return new SearchPage(postings, previous);
            }
            previous = posting;
            byte[] skipTarget = findSkipTarget(posting);
            if (skipTarget == null) {
                work += 1 + posting.length / POSTING_BYTES_PER_WORK;
                if (cursor.isLive()) {
                    postings.add(posting);
                }
            } else if (bounds.contains(skipTarget)) {
                work += SEEK_WORK;
                cursor.skipTo(skipTarget);
            } else {
                break;
            }
        }
        return new SearchPage(postings, lastPosting);
    }

    /** Returns null if the search covers {@code posting}, and otherwise where the next covered one could be. */
    private byte @Nullable [] findSkipTarget(byte[] posting) {
        while (isPast(posting, ranges.get(rangeIndex))) {
            rangeIndex++;
        }
        KeyRange range = ranges.get(rangeIndex);
        if (!range.contains(posting)) {
            return descending ? range.to() : range.from();
        }
        return fuzzyMatcher == null ? null : fuzzyMatcher.findSkipTarget(posting);
    }

    private boolean isPast(byte[] posting, KeyRange range) {
        return descending
                ? Arrays.compareUnsigned(posting, range.from()) < 0
                : Arrays.compareUnsigned(posting, range.to()) >= 0;
    }
}
