package io.stratagraph.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.protocol.index.AuditMethods;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.PostingDigest;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replica's live postings at exact log positions: a snapshot of the store, plus the records applied since before the
 * snapshot and up to those positions. A record sets an absolute state, so one that the snapshot reflects is harmless.
 */
final class Audit {
    private static final int MAX_RECORD_COUNT = 1 << 20;
    private static final int MAX_RECORD_BYTES = 64 << 20;
    private static final int PAGE_BYTES = 8 << 20;
    private static final int PAGE_POSTING_COUNT = 131_072;

    private record LoggedRecord(int partitionId, long position, IntentRecord record) {}

    private final EventLoop loop;
    private final int shardId;
    private final List<LoggedRecord> records = new ArrayList<>();
    private @Nullable KeyValueSnapshot snapshot;
    /** By index id; null until the audit is aligned, and constant afterwards. */
    private @Nullable Map<Integer, ChangeBuffer> changes;

    private long recordBytes;
    private int runningPageCount;
    private boolean closed;

    Audit(EventLoop loop, int shardId) {
        this.loop = loop;
        this.shardId = shardId;
    }

    void record(int partitionId, long position, IntentRecord record) {
        if (changes == null && !closed) {
            records.add(new LoggedRecord(partitionId, position, record));
            recordBytes += record.estimateByteCount();
            if (records.size() > MAX_RECORD_COUNT || recordBytes > MAX_RECORD_BYTES) {
                close();
            }
        }
    }

    /** Takes ownership of {@code storeSnapshot}, which reflects every record applied before this audit began. */
    void setSnapshot(KeyValueSnapshot storeSnapshot) {
        snapshot = storeSnapshot;
        releaseIfUnused();
    }

    void align(Map<Integer, Long> logEnds) {
        if (changes != null) {
            return;
        }
        Map<Integer, ChangeBuffer> changesByIndex = new HashMap<>();
        for (LoggedRecord logged : records) {
            if (logged.position() <= logEnds.getOrDefault(logged.partitionId(), 0L)) {
                IntentRecord record = logged.record();
                changesByIndex
                        .computeIfAbsent(record.indexId(), indexId -> new ChangeBuffer())
                        .put(Postings.encode(record), record.live() ? PostingChange.LIVE : PostingChange.RETIRED);
            }
        }
        records.clear();
        changes = changesByIndex;
    }

    CompletableFuture<AuditMethods.DigestPage> digestPage(AuditMethods.DigestRequest request) {
        KeyValueSnapshot source = snapshot;
        if (closed || source == null || changes == null) {
            throw StratagraphException.retryable("The audit of index shard=%d has ended".formatted(shardId));
        }
        ChangeBuffer layer = changes.getOrDefault(request.indexId(), new ChangeBuffer());
        runningPageCount++;
        return loop.runInBackground(() -> readDigestPage(source, layer, request))
                .whenComplete((page, error) -> {
                    runningPageCount--;
                    releaseIfUnused();
                });
    }

    void close() {
        closed = true;
        records.clear();
        releaseIfUnused();
    }

    private AuditMethods.DigestPage readDigestPage(
            KeyValueSnapshot source, ChangeBuffer layer, AuditMethods.DigestRequest request) {
        PostingDigest digest = new PostingDigest(BitSet.valueOf(request.selectedBuckets()));
        KeyRange range = new KeyRange(request.cursor(), IndexKeys.encodeTag(0xFF));
        byte[] prefix = StoreKeys.getIndexPrefix(shardId, request.indexId());
        try (LayeredCursor cursor = new LayeredCursor(List.of(layer), source, prefix, range, false)) {
            byte[] posting = cursor.next();
            for (long byteCount = 0;
                    posting != null && digest.getPostingCount() < PAGE_POSTING_COUNT && byteCount < PAGE_BYTES;
                    posting = cursor.next()) {
                byteCount += posting.length;
                if (cursor.isLive()) {
                    digest.add(posting);
                }
            }
            return new AuditMethods.DigestPage(digest.toPart(), posting);
        }
    }

    private void releaseIfUnused() {
        if (closed && runningPageCount == 0 && snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }
}
