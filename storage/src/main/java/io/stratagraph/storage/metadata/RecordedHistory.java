package io.stratagraph.storage.metadata;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.feed.CommitHistory;
import io.stratagraph.protocol.feed.CommitHistory.SchemaEntry;
import io.stratagraph.protocol.feed.CommitHistory.TimeAnchor;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The {@link CommitHistory} of a metadata replica's state machine. It is empty, and has no key, unless the map {@linkplain #isRequired requires it}. */
final class RecordedHistory {
    private static final Codec<CommitHistory> CODEC =
            Codecs.forType(CommitHistory.class).withFormatVersion("commit history", 1);

    /** Added to the feed's retention, which a partition exceeds during a split or without a leader. */
    private static final long EXTRA_RETENTION_MILLIS = TimeUnit.DAYS.toMillis(1);

    /** About 3 MB. It takes an anchor a second for more than a day. */
    private static final int MAX_ANCHOR_COUNT = 100_000;

    private static final int MAX_SCHEMA_COUNT = 2_000;

    private final byte[] key;
    private CommitHistory history = CommitHistory.EMPTY;
    private boolean isDirty;

    RecordedHistory(byte[] key) {
        this.key = key;
    }

    static boolean isRequired(ClusterMap map) {
        return map.featureVersion().hasCommitHistory() && map.schema().feed() != null;
    }

    CommitHistory getHistory() {
        return history;
    }

    /** Returns whether {@code map} serves under a schema that is not the last entry, as after a finalization or a loss. */
    boolean lacksSchema(ClusterMap map) {
        return map.recovery().isServing()
                && (history.schemas().isEmpty()
                        || history.schemas().getLast().schema().version()
                                != map.schema().version());
    }

    /** Applies {@code command}, which has changed the map from {@code before} to {@code after}. */
    void applyCommand(MetadataCommand command, ClusterMap before, ClusterMap after) {
        if (!isRequired(after)) {
            isDirty |= !history.equals(CommitHistory.EMPTY);
            history = CommitHistory.EMPTY;
        } else if (command instanceof MetadataCommand.AppendAnchors(List<TimeAnchor> anchors)) {
            List<TimeAnchor> allAnchors = new ArrayList<>(history.anchors());
            allAnchors.addAll(anchors);
            history = new CommitHistory(allAnchors, history.schemas());
            if (lacksSchema(after)) {
                appendSchema(anchors.getLast().timestamp(), after, false);
            }
            trimEntries(anchors.getLast().timestamp(), after);
        } else if (command instanceof MetadataCommand.ReplaceMapAndSchema replacement
                && !after.schema().equals(before.schema())) {
            appendSchema(replacement.timestamp(), after, !lacksSchema(before));
            trimEntries(replacement.timestamp(), after);
        }
    }

    private void appendSchema(long timestamp, ClusterMap map, boolean followsPrevious) {
        List<SchemaEntry> schemas = new ArrayList<>(history.schemas());
        schemas.add(new SchemaEntry(
                schemas.isEmpty()
                        ? timestamp
                        : Math.max(timestamp, schemas.getLast().timestamp()),
                map.schema(),
                followsPrevious));
        history = new CommitHistory(history.anchors(), schemas);
    }

    private void trimEntries(long timestamp, ClusterMap map) {
        FeedConfig feed = Objects.requireNonNull(map.schema().feed());
        long retentionMillis = TimeUnit.SECONDS.toMillis(feed.retentionSeconds()) + EXTRA_RETENTION_MILLIS;
        long start = Timestamps.toMillis(timestamp) > retentionMillis
                ? timestamp - Timestamps.fromMillis(retentionMillis)
                : 0;
        List<TimeAnchor> anchors = history.anchors();
        if (anchors.size() > MAX_ANCHOR_COUNT) {
            start = Math.max(
                    start, anchors.get(anchors.size() - MAX_ANCHOR_COUNT).timestamp());
        }
        List<SchemaEntry> schemas = history.schemas();
        // The anchors stay, because the retained transactions need them.
        long schemaStart = schemas.size() > MAX_SCHEMA_COUNT
                ? Math.max(start, schemas.get(schemas.size() - MAX_SCHEMA_COUNT).timestamp())
                : start;
        history = new CommitHistory(
                history.selectRange(start, Long.MAX_VALUE).anchors(),
                history.selectRange(schemaStart, Long.MAX_VALUE).schemas());
        isDirty = true;
    }

    void loadHistory(KeyValueStore store) {
        byte[] stored = store.get(key);
        history = stored == null ? CommitHistory.EMPTY : CODEC.fromBytes(stored);
        isDirty = false;
    }

    /** Forgets the history, whose key the caller deletes. */
    void clearHistory() {
        history = CommitHistory.EMPTY;
        isDirty = false;
    }

    void addChanges(WriteBatch batch) {
        if (isDirty && history.equals(CommitHistory.EMPTY)) {
            batch.delete(key);
        } else if (isDirty) {
            batch.put(key, CODEC.toBytes(history));
        }
        isDirty = false;
    }
}
