package io.stratagraph.index;

import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one index in one shard.
 *
 * <p>Live postings are three layers: recent changes, the changes that are being written back, and the state store or its
 * {@link ResidentPostings}. Records arrive in log order, which for one posting is version order, so applying one reads
 * nothing from the store.
 */
final class IndexPostings {
    private static final byte[] EMPTY_VALUE = new byte[0];

    /** Keeps a page full although recent changes have retired a few of its stored postings. */
    private static final int EXTRA_STORED_POSTING_COUNT = 8;

    private final int id;
    private final byte[] prefix;
    private final RetiredPostings retired;
    private ChangeBuffer recentChanges = new ChangeBuffer();

    /** The bytes of all postings applied since the last write-back began, which bound those in {@code recentChanges}. */
    private long recentByteCount;
    /** Read by the write-back thread; never modified. */
    private ChangeBuffer frozenChanges = new ChangeBuffer();

    /** If true, the live postings are exactly those of storage at the shard's applied positions. */
    private boolean built;

    private @Nullable ResidentPostings resident;

    /** Set during a write-back that started while the index was resident. */
    private @Nullable ResidentUpdate residentUpdate;

    private int searchCount;

    /** The write-back thread replaces {@code postings} by their successor, which the loop reads when it has finished. */
    private static final class ResidentUpdate {
        ResidentPostings postings;

        ResidentUpdate(ResidentPostings postings) {
            this.postings = postings;
        }
    }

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
        recentByteCount += posting.length;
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
     * The caller has checked freshness and the collection watermark. If the result is not complete at once, it is valid only
     * if the index is still open then, and the watermark still allows the snapshot.
     *
     * <p>The store is read off the loop and without a snapshot. A posting that is live at the request's snapshot is now in
     * {@code pendingWrites}, in one of the present layers or in the store, and leaves those only by becoming retired.
     */
    CompletableFuture<SearchPage> search(
            StoreReadQueue storeReads, SearchRequest request, PendingPostings pendingWrites) {
        if (request.ranges().isEmpty()) {
            return CompletableFuture.completedFuture(new SearchPage(List.of(), null));
        }
        ChangeBuffer possiblyLive = new ChangeBuffer();
        pendingWrites.forEachCandidate(request, posting -> possiblyLive.put(posting, PostingChange.LIVE));
        searchCount++;
        List<ChangeBuffer> layers = new ArrayList<>(List.of(possiblyLive, recentChanges, frozenChanges));
        List<ChangeBuffer> residentLayers = resident == null ? null : resident.getLayers();
        if (residentLayers != null) {
            layers.addAll(residentLayers);
            return CompletableFuture.completedFuture(readWithRetired(request, layers, null));
        }
        return storeReads.addRead(store -> readStore(store, request)).thenApply(stored -> {
            PackedChanges postings = new PackedChanges(stored.postings().size(), 0);
            for (byte[] posting : request.descending() ? stored.postings().reversed() : stored.postings()) {
                postings.insert(postings.size(), posting, PostingChange.LIVE);
            }
            layers.add(ChangeBuffer.wrap(List.of(postings)));
            return readWithRetired(request, layers, stored.cursor());
        });
    }

    /**
     * Reads a page of {@code layers} and of the postings retired after the request's snapshot. Those can only shorten the page, so
     * just the ones up to its end without them are added to the first layer.
     */
    private SearchPage readWithRetired(
            SearchRequest request, List<ChangeBuffer> layers, byte @Nullable [] lastPosting) {
        PageReader reader = new PageReader(request);
        SearchPage page = readLayers(reader, request, layers, lastPosting);
        ChangeBuffer possiblyLive = layers.getFirst();
        int pendingCount = possiblyLive.size();
        retired.forEachRetiredAfter(request.readTimestamp(), reader.getCoveredRange(page), posting -> {
            if (request.ranges().contains(posting)) {
                possiblyLive.put(posting, PostingChange.LIVE);
            }
        });
        return possiblyLive.size() == pendingCount
                ? page
                : readLayers(new PageReader(request), request, layers, page.cursor());
    }

    private SearchPage readLayers(
            PageReader reader, SearchRequest request, List<ChangeBuffer> layers, byte @Nullable [] lastPosting) {
        try (LayeredCursor cursor = new LayeredCursor(layers, null, prefix, reader.getBounds(), request.descending())) {
            return reader.read(cursor, lastPosting);
        }
    }

    /** Runs on any thread. */
    private SearchPage readStore(KeyValueReader store, SearchRequest request) {
        PageReader reader = new PageReader(request, EXTRA_STORED_POSTING_COUNT);
        try (LayeredCursor cursor =
                new LayeredCursor(List.of(), store, prefix, reader.getBounds(), request.descending())) {
            return reader.read(cursor, null);
        }
    }

    /** Returns the lowest snapshot that {@link #search} may be given. */
    long getCollectionWatermark() {
        return retired.getWatermark();
    }

    int getRecentChangeCount() {
        return recentChanges.size();
    }

    long getRecentByteCount() {
        return recentByteCount;
    }

    long getRetiredByteCount() {
        return retired.getByteCount();
    }

    void collectRetiredPostings(long keptByteCount) {
        retired.collect(keptByteCount);
    }

    /** Returns the number of searches since the last call. */
    int takeSearchCount() {
        int count = searchCount;
        searchCount = 0;
        return count;
    }

    /** Returns true from {@link #tryStartResidency} until {@link #stopResidency}. */
    boolean isResident() {
        return resident != null;
    }

    long getResidentBytes() {
        return resident == null ? 0 : resident.getByteCount();
    }

    /**
     * Starts to collect write-backs for a base that the caller reads afterwards. Returns false during a write-back,
     * which neither the overlay nor the base would be sure to have.
     */
    boolean tryStartResidency() {
        if (frozenChanges.size() > 0) {
            return false;
        }
        resident = ResidentPostings.LOADING;
        return true;
    }

    /** Has no effect after {@link #stopResidency}. */
    void setResidentBase(ChangeBuffer base) {
        if (resident != null) {
            resident = new ResidentPostings(resident.overlay(), base);
        }
    }

    void stopResidency() {
        resident = null;
        residentUpdate = null;
    }

    Checkpoint.Index createCheckpoint() {
        return new Checkpoint.Index(id, built, retired.getWatermarkAfterRestart());
    }

    /** Starts a write-back, and returns the task that adds its changes to a batch on any thread. */
    Consumer<WriteBatch> freezeChanges() {
        ChangeBuffer changes = recentChanges;
        frozenChanges = changes;
        recentByteCount = 0;
        recentChanges = new ChangeBuffer();
        ResidentUpdate update = resident == null ? null : new ResidentUpdate(resident);
        residentUpdate = update;
        return batch -> {
            changes.forEach((posting, change) -> {
                byte[] key = StoreKeys.getPostingKey(prefix, posting);
                if (change == PostingChange.RETIRED) {
                    batch.delete(key);
                } else {
                    batch.put(key, EMPTY_VALUE);
                }
            });
            if (update != null) {
                update.postings = update.postings.applyChanges(changes);
            }
        };
    }

    /** Ends a write-back: the store now has the frozen changes. */
    void releaseFrozenChanges() {
        if (resident != null && residentUpdate != null) {
            ResidentPostings updated = residentUpdate.postings;
            // The base may have arrived during the write-back.
            resident = updated.base() == null ? new ResidentPostings(updated.overlay(), resident.base()) : updated;
        }
        residentUpdate = null;
        frozenChanges = new ChangeBuffer();
    }
}
