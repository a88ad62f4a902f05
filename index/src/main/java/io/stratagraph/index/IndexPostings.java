package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import java.util.List;
import java.util.function.Consumer;

/**
 * The postings of one index in one shard.
 *
 * <p>Live postings are three layers: recent changes, the changes that are being written back, and the state store.
 * Records arrive in log order, which for one posting is version order, so applying one reads nothing from the store.
 */
final class IndexPostings {
    private static final byte[] EMPTY_VALUE = new byte[0];

    private final int id;
    private final byte[] prefix;
    private final RetiredPostings retired;
    private ChangeBuffer recentChanges = new ChangeBuffer();
    /** Read by the write-back thread; never modified. */
    private ChangeBuffer frozenChanges = new ChangeBuffer();

    /** If true, the live postings are exactly those of storage at the shard's applied positions. */
    private boolean built;

    IndexPostings(int shardId, Checkpoint.Index state, long maxRetiredBytes) {
        this.id = state.id();
        this.prefix = StoreKeys.getIndexPrefix(shardId, id);
        this.retired = new RetiredPostings(state.collectionWatermark(), maxRetiredBytes);
        this.built = state.built();
    }

    int getId() {
        return id;
    }

    byte[] getPrefix() {
        return prefix;
    }

    boolean isBuilt() {
        return built;
    }

    /** Starts to serve snapshots from {@code timestamp} on. */
    void markBuilt(long timestamp) {
        built = true;
        retired.raiseWatermark(timestamp);
    }

    void apply(IntentRecord record) {
        byte[] posting = Postings.encode(record);
        if (!record.live()) {
            retired.add(posting, record.timestamp());
            recentChanges.update(posting, old -> old == PostingChange.ADDED ? null : PostingChange.RETIRED);
        } else if (built) {
            // Storage makes a posting live only if it was not.
            recentChanges.update(posting, old -> old == null ? PostingChange.ADDED : PostingChange.LIVE);
        } else {
            // A build applies records that its scan already reflects.
            recentChanges.put(posting, PostingChange.LIVE);
        }
    }

    /**
     * Returns the postings that are live, were retired after the request's snapshot, or are in {@code pendingWrites}.
     * The caller has checked freshness and the collection watermark.
     */
    SearchPage search(KeyValueReader store, SearchRequest request, List<List<IntentRecord>> pendingWrites) {
        if (request.ranges().isEmpty()) {
            return new SearchPage(List.of(), null);
        }
        ChangeBuffer possiblyLive = new ChangeBuffer();
        Consumer<byte[]> collector = posting -> {
            if (request.ranges().contains(posting)) {
                possiblyLive.put(posting, PostingChange.LIVE);
            }
        };
        retired.forEachRetiredAfter(request.readTimestamp(), collector);
        for (List<IntentRecord> records : pendingWrites) {
            for (IntentRecord record : records) {
                if (record.indexId() == id) {
                    collector.accept(Postings.encode(record));
                }
            }
        }
        PageReader reader = new PageReader(request);
        try (LayeredCursor cursor = new LayeredCursor(
                List.of(possiblyLive, recentChanges, frozenChanges),
                store,
                prefix,
                reader.getBounds(),
                request.descending())) {
            return reader.read(cursor);
        }
    }

    /** Returns the lowest snapshot that {@link #search} may be given. */
    long getCollectionWatermark() {
        return retired.getWatermark();
    }

    int getRecentChangeCount() {
        return recentChanges.size();
    }

    long getRetiredByteCount() {
        return retired.getByteCount();
    }

    Checkpoint.Index createCheckpoint() {
        return new Checkpoint.Index(id, built, retired.getWatermarkAfterRestart());
    }

    /** Starts a write-back, and returns the task that adds its changes to a batch on any thread. */
    Consumer<WriteBatch> freezeChanges() {
        ChangeBuffer changes = recentChanges;
        frozenChanges = changes;
        recentChanges = new ChangeBuffer();
        return batch -> changes.forEach((posting, change) -> {
            byte[] key = StoreKeys.getPostingKey(prefix, posting);
            if (change == PostingChange.RETIRED) {
                batch.delete(key);
            } else {
                batch.put(key, EMPTY_VALUE);
            }
        });
    }

    /** Ends a write-back: the store now has the frozen changes. */
    void releaseFrozenChanges() {
        frozenChanges = new ChangeBuffer();
    }
}
