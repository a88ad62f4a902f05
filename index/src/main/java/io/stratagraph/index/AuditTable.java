package io.stratagraph.index;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.protocol.index.AuditMethods;
import io.stratagraph.protocol.index.AuditMethods.AuditKey;
import io.stratagraph.protocol.index.PostingScanRequest;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Serves {@link AuditMethods} for one shard replica. */
final class AuditTable {
    private static final int MAX_AUDIT_COUNT = 4;
    /** Releases the snapshot of an audit whose front server is gone. Every call restarts it. */
    private static final long IDLE_TIMEOUT_NANOS =
            TimeUnit.SECONDS.toNanos(PostingScanRequest.SNAPSHOT_TIMEOUT_SECONDS);

    private static final long ALIGNMENT_TIMEOUT_NANOS = 3 * IntentPuller.MAX_POLL_INTERVAL_NANOS;
    private static final long ALIGNMENT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private record Entry(Audit audit, CompletableFuture<AuditMethods.Opened> opened, Cancellable expiry) {}

    private final EventLoop loop;
    private final ShardStore store;
    private final Supplier<Map<Integer, Long>> positionsSupplier;
    private final LinkedHashMap<AuditKey, Entry> entries = new LinkedHashMap<>();

    AuditTable(EventLoop loop, ShardStore store, Supplier<Map<Integer, Long>> positionsSupplier) {
        this.loop = loop;
        this.store = store;
        this.positionsSupplier = positionsSupplier;
    }

    CompletableFuture<AuditMethods.Opened> open(AuditKey key) {
        Entry existing = entries.get(key);
        if (existing != null) {
            return existing.opened();
        }
        if (entries.size() == MAX_AUDIT_COUNT) {
            close(entries.firstEntry().getKey());
        }
        Audit audit = new Audit(loop, key.shardId());
        List<Integer> builtIndexIds = store.getBuiltIndexIds();
        CompletableFuture<AuditMethods.Opened> opened = store.writeBack().thenApply(ignored -> {
            audit.setSnapshot(store.getKeyValueStore().createSnapshot());
            return new AuditMethods.Opened(builtIndexIds, positionsSupplier.get());
        });
        putEntry(key, audit, opened);
        return opened;
    }

    void record(int partitionId, long position, IntentRecord record) {
        if (!entries.isEmpty()) {
            entries.values().forEach(entry -> entry.audit().record(partitionId, position, record));
        }
    }

    CompletableFuture<Long> align(AuditMethods.Alignment alignment) {
        return alignWhenApplied(alignment, loop.getNanos() + ALIGNMENT_TIMEOUT_NANOS);
    }

    CompletableFuture<AuditMethods.DigestPage> digestPage(AuditMethods.DigestRequest request) {
        return renewAudit(request.audit()).digestPage(request);
    }

    void close(AuditKey key) {
        Entry entry = entries.remove(key);
        if (entry != null) {
            entry.expiry().cancel();
            entry.audit().close();
        }
    }

    void closeAll() {
        List.copyOf(entries.keySet()).forEach(this::close);
    }

    private CompletableFuture<Long> alignWhenApplied(AuditMethods.Alignment alignment, long deadlineNanos) {
        Audit audit = renewAudit(alignment.audit());
        Map<Integer, Long> positions = positionsSupplier.get();
        long missingCount = alignment.logEnds().entrySet().stream()
                .mapToLong(logEnd -> Math.max(0, logEnd.getValue() - positions.getOrDefault(logEnd.getKey(), 0L)))
                .sum();
        if (missingCount > 0 && loop.getNanos() - deadlineNanos < 0) {
            return loop.delay(ALIGNMENT_CHECK_NANOS).thenCompose(ignored -> alignWhenApplied(alignment, deadlineNanos));
        }
        audit.align(alignment.logEnds());
        return CompletableFuture.completedFuture(missingCount);
    }

    private Audit renewAudit(AuditKey key) {
        Entry entry = entries.get(key);
        if (entry == null) {
            throw StratagraphException.retryable("The audit of index shard=%d has ended".formatted(key.shardId()));
        }
        entry.expiry().cancel();
        putEntry(key, entry.audit(), entry.opened());
        return entry.audit();
    }

    private void putEntry(AuditKey key, Audit audit, CompletableFuture<AuditMethods.Opened> opened) {
        entries.put(key, new Entry(audit, opened, loop.schedule(IDLE_TIMEOUT_NANOS, () -> close(key))));
    }
}
