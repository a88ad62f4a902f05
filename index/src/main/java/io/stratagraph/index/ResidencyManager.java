package io.stratagraph.index;

import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which indexes of a node have {@link ResidentPostings}: those that are searched often, as far as they fit in a
 * memory budget. It reads one index at a time, page by page on a background thread. No answer depends on its decisions.
 *
 * <p>The copies share the budget with the retired postings of all indexes.
 */
final class ResidencyManager {
    static final long UPDATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The searches between two updates that make an index worth reading. */
    private static final int MIN_SEARCH_COUNT = 4;

    /** An index is released after this long without a search, and one that did not fit is tried again after it. */
    private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** The overlay of an index, about a sixteenth of it, is one array. */
    private static final long MAX_INDEX_BYTES = 8L << 30;

    private static final int PAGE_POSTING_COUNT = 32_768;

    private static final class Usage {
        long lastSearchNanos;
        long nextLoadNanos;

        Usage(long nowNanos) {
            nextLoadNanos = nowNanos;
        }
    }

    private final EventLoop loop;
    private final KeyValueReader store;
    private final long budgetBytes;
    private final long maxIndexBytes;
    private Map<IndexPostings, Usage> usages = Map.of();
    private @Nullable IndexPostings loadingIndex;
    private long residentBytes;
    private long retiredBytes;

    ResidencyManager(EventLoop loop, KeyValueReader store, long budgetBytes) {
        this(loop, store, budgetBytes, MAX_INDEX_BYTES);
    }

    ResidencyManager(EventLoop loop, KeyValueReader store, long budgetBytes, long maxIndexBytes) {
        this.loop = loop;
        this.store = store;
        this.budgetBytes = budgetBytes;
        this.maxIndexBytes = maxIndexBytes;
    }

    /** Returns the memory of the resident indexes at the last update. */
    long getResidentBytes() {
        return residentBytes;
    }

    /** Releases and starts to read indexes. {@code indexes} are all that the node has, in a stable order. */
    void update(List<IndexPostings> indexes) {
        long nowNanos = loop.getNanos();
        Map<IndexPostings, Usage> previousUsages = usages;
        usages = new HashMap<>();
        residentBytes = 0;
        retiredBytes =
                indexes.stream().mapToLong(IndexPostings::getRetiredByteCount).sum();
        for (IndexPostings index : indexes) {
            Usage usage = previousUsages.getOrDefault(index, new Usage(nowNanos));
            usages.put(index, usage);
            int searchCount = index.takeSearchCount();
            if (searchCount > 0) {
                usage.lastSearchNanos = nowNanos;
            }
            if (index.isResident()) {
                if (nowNanos - usage.lastSearchNanos > RETENTION_NANOS) {
                    index.stopResidency();
                } else if (exceedsLimits(index.getResidentBytes())) {
                    rejectIndex(index);
                }
            } else if (searchCount >= MIN_SEARCH_COUNT
                    && loadingIndex == null
                    && nowNanos - usage.nextLoadNanos >= 0
                    && index.tryStartResidency()) {
                loadingIndex = index;
                loop.execute(() -> readPages(index, index.getPrefix(), new ArrayList<>(), 0));
            }
            residentBytes += index.getResidentBytes();
        }
    }

    private boolean exceedsLimits(long indexBytes) {
        return indexBytes > maxIndexBytes || retiredBytes + residentBytes + indexBytes > budgetBytes;
    }

    private void readPages(IndexPostings index, byte[] fromKey, List<PackedChanges> pages, long heapBytes) {
        byte[] prefix = index.getPrefix();
        loop.runInBackground(() -> readPage(prefix, fromKey)).whenComplete((page, error) -> {
            if (error != null || !usages.containsKey(index) || exceedsLimits(heapBytes)) {
                finishLoad(index, null);
            } else if (page.size() == 0) {
                finishLoad(index, ChangeBuffer.wrap(pages));
            } else {
                pages.add(page);
                byte[] lastKey = StoreKeys.getPostingKey(prefix, page.copyPosting(page.size() - 1));
                readPages(
                        index,
                        Arrays.copyOf(lastKey, lastKey.length + 1),
                        pages,
                        heapBytes + ResidentPostings.estimateHeapBytes(page));
            }
        });
    }

    private PackedChanges readPage(byte[] prefix, byte[] fromKey) {
        PackedChanges page = new PackedChanges(PAGE_POSTING_COUNT, 0);
        try (KeyValueIterator iterator =
                store.scan(fromKey, KeyRange.ofPrefix(prefix).to())) {
            while (!page.isFull() && page.getPostingBytes() < ResidentPostings.SEGMENT_BYTES && iterator.next()) {
                page.insert(page.size(), StoreKeys.getPosting(prefix, iterator.getKey()), PostingChange.LIVE);
            }
        }
        return page.copyRange(0, page.size());
    }

    private void finishLoad(IndexPostings index, @Nullable ChangeBuffer base) {
        loadingIndex = null;
        if (base == null) {
            rejectIndex(index);
        } else {
            index.setResidentBase(base);
        }
    }

    private void rejectIndex(IndexPostings index) {
        index.stopResidency();
        Usage usage = usages.get(index);
        if (usage != null) {
            usage.nextLoadNanos = loop.getNanos() + RETENTION_NANOS;
        }
    }
}
