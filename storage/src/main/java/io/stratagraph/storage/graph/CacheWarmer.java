package io.stratagraph.storage.graph;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills the unused part of the cache from a sequential scan of a partition that this node leads. Under skewed traffic
 * the long tail of keys keeps missing for hours, and a scan loads a group for a fraction of the cost of a miss.
 *
 * <p>A pass starts when reads keep missing and no bulk load is running. It scans one page at a time on a background
 * thread and stops when the cache has no room left, so it never evicts anything.
 */
final class CacheWarmer {
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_MISS_COUNT = 1000;
    /** Faster writing is a bulk load, which would only have to keep the warmed groups current. */
    private static final long MAX_WRITE_BYTES_PER_CHECK = 4 << 20;
    /** Another pass is useful only after this much new data. */
    private static final long MIN_WRITE_BYTES_BETWEEN_PASSES = 64 << 20;

    private static final int PAGE_BYTES = 128 << 10;
    private static final int BYTES_PER_GROUP = 64;
    private static final List<KeySpace> SPACES =
            List.of(KeySpace.VERTEX, KeySpace.IN_EDGE, KeySpace.OUT_EDGE, KeySpace.CLAIM);

    private record Page(List<StoredEntry> groups, byte @Nullable [] nextKey) {}

    private final EventLoop loop;
    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final VersionedStore store;
    private final BooleanSupplier cacheHasRoom;

    /** Not null while this replica leads. */
    private @Nullable Cancellable timer;

    private boolean passRunning;
    private long missCountAtLastPass;
    private long appendedBytesAtLastCheck;
    private long bulkBytesSinceLastPass = MIN_WRITE_BYTES_BETWEEN_PASSES;

    CacheWarmer(
            EventLoop loop, KeyValueReader disk, KeyLayout layout, VersionedStore store, BooleanSupplier cacheHasRoom) {
        this.loop = loop;
        this.disk = disk;
        this.layout = layout;
        this.store = store;
        this.cacheHasRoom = cacheHasRoom;
    }

    void setEnabled(boolean enabled) {
        if (enabled && timer == null) {
            timer = loop.scheduleRepeating(CHECK_PERIOD_NANOS, this::startPassIfUseful);
        } else if (!enabled && timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void startPassIfUseful() {
        long writtenBytes = store.getAppendedBytes() - appendedBytesAtLastCheck;
        appendedBytesAtLastCheck = store.getAppendedBytes();
        if (writtenBytes > MAX_WRITE_BYTES_PER_CHECK) {
            bulkBytesSinceLastPass += writtenBytes;
            missCountAtLastPass = store.getMissCount();
        } else if (!passRunning
                && bulkBytesSinceLastPass >= MIN_WRITE_BYTES_BETWEEN_PASSES
                && store.getMissCount() - missCountAtLastPass >= MIN_MISS_COUNT) {
            passRunning = true;
            loadPages(0, layout.getFirstKey(SPACES.getFirst()));
        }
    }

    private void loadPages(int spaceIndex, byte[] fromKey) {
        if (timer == null || !cacheHasRoom.getAsBoolean()) {
            passRunning = false;
            return;
        }
        long loadAddress = store.getWrittenAddress();
        loop.runInBackground(() -> readPage(SPACES.get(spaceIndex), fromKey)).whenComplete((page, failure) -> {
            if (failure != null) {
                passRunning = false;
                return;
            }
            page.groups.forEach(group -> store.offerLoadedGroup(group.key(), group.value(), loadAddress));
            if (page.nextKey != null) {
                loadPages(spaceIndex, page.nextKey);
            } else if (spaceIndex + 1 < SPACES.size()) {
                loadPages(spaceIndex + 1, layout.getFirstKey(SPACES.get(spaceIndex + 1)));
            } else {
                passRunning = false;
                bulkBytesSinceLastPass = 0;
            }
        });
    }

    /** Reads whole groups from {@code fromKey}, which is a group key or the start of {@code space}. */
    private Page readPage(KeySpace space, byte[] fromKey) {
        List<StoredEntry> groups = new ArrayList<>();
        int byteCount = 0;
        try (KeyValueIterator iterator = disk.scan(fromKey, layout.getEndKey(space))) {
            AdjacencyHeadLoader heads = layout.isEdgeKey(fromKey) ? new AdjacencyHeadLoader(iterator) : null;
            while (true) {
                byte[] key = heads != null ? heads.peekKey() : iterator.next() ? iterator.getKey() : null;
                byte[] groupKey = key == null || heads == null ? key : Arrays.copyOf(key, layout.getGroupLength(key));
                if (groupKey == null || byteCount >= PAGE_BYTES) {
                    return new Page(groups, groupKey);
                }
                groups.add(new StoredEntry(groupKey, heads != null ? heads.loadGroup(groupKey) : iterator.getValue()));
                byteCount += groups.getLast().value().length + BYTES_PER_GROUP;
            }
        }
    }
}
