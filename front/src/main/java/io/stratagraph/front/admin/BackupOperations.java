package io.stratagraph.front.admin;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.ArchiveHistory;
import io.stratagraph.protocol.backup.ArchivePage;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.PageRequest;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.expiry.MajorityClock;
import io.stratagraph.protocol.feed.ClockSetback;
import io.stratagraph.protocol.feed.CommitHistory;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.RequestContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The operator commands of {@link BackupMethods}. The client holds the session, so any front server can serve each. */
public final class BackupOperations {
    private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final int MAX_CHANGES_PAGE_BYTES = 8 << 20;

    private final NodeRuntime runtime;
    private final ClusterView view;

    private BackupOperations(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
    }

    public static List<AdminOperation> create(NodeRuntime runtime, ClusterView view) {
        BackupOperations operations = new BackupOperations(runtime, view);
        return List.of(
                new AdminOperation(
                        BackupMethods.BEGIN_OPERATION,
                        Role.ADMIN,
                        _ -> operations.beginSession(1).thenApply(Session.CODEC::toBytes)),
                new AdminOperation(
                        BackupMethods.READ_OPERATION,
                        Role.ADMIN,
                        body -> operations.readPage(
                                AdminOperation.decodeRequest(BackupMethods.READ_PAGE.requestCodec(), body))),
                new AdminOperation(ArchivePage.OPERATION, Role.ADMIN, operations::readChanges),
                new AdminOperation(ArchiveHistory.OPERATION, Role.ADMIN, body -> operations.readHistory(body)),
                new AdminOperation(BackupMethods.RENEW_OPERATION, Role.ADMIN, body -> {
                    decodeSnapshot(body).renewPins(runtime, view);
                    return CompletableFuture.completedFuture(new byte[0]);
                }),
                new AdminOperation(BackupMethods.END_OPERATION, Role.ADMIN, body -> {
                    PinnedSnapshot.unpinAllPartitions(
                            runtime, view, decodeSnapshot(body).id());
                    return CompletableFuture.completedFuture(new byte[0]);
                }));
    }

    private static PinnedSnapshot decodeSnapshot(byte[] body) {
        return AdminOperation.decodeRequest(Session.CODEC, body).snapshot();
    }

    /** An index that became ready after the timestamp has replaced its predecessor, so the backup would have neither. */
    private CompletableFuture<Session> beginSession(int attempt) {
        return view.getSnapshotTimestamp().thenCompose(timestamp -> {
            if (view.getMap().schema().indexes().stream()
                    .allMatch(index -> index.isBuilding() || index.isDropping() || index.isReadyAt(timestamp))) {
                return pinAllPartitions(timestamp);
            }
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw StratagraphException.retryable("An index is not yet ready at timestamp=" + timestamp);
            }
            return runtime.getLoop().delay(RETRY_DELAY_NANOS).thenCompose(_ -> beginSession(attempt + 1));
        });
    }

    private CompletableFuture<Session> pinAllPartitions(long timestamp) {
        SchemaSpec schema = getReadySchema(view.getMap().schema(), timestamp);
        FeedCursor cursor =
                schema.feed() == null ? null : new FeedCursor(view.getEpoch(timestamp), Version.getLastAt(timestamp));
        return PinnedSnapshot.pinAllReplicas(runtime, view, timestamp)
                .thenCombine(
                        cursor == null ? CompletableFuture.completedFuture(0L) : fetchEpochMillis(timestamp),
                        (pinned, epochMillis) -> new Session(pinned, schema, cursor, epochMillis));
    }

    /** Returns the time of {@code timestamp}, which has just arrived. Without a history, it is no earlier than that. */
    private CompletableFuture<Long> fetchEpochMillis(long timestamp) {
        long arrivalNanos = runtime.getLoop().getNanos();
        return new FeedMerger(view)
                .fetchHistory(timestamp, timestamp, false)
                .thenCompose(history -> history.hasTime(timestamp)
                        ? CompletableFuture.completedFuture(history.getEpochMillis(timestamp, 0))
                        : MajorityClock.fetchBounds(runtime, view.getMap())
                                .thenApply(bounds -> bounds.getUpperEpochMillis(arrivalNanos)));
    }

    /** The data may still violate an index that is being built, so the backup has the unique index that it is to replace. */
    private static SchemaSpec getReadySchema(Schema schema, long timestamp) {
        List<IndexDefinition> indexes = new ArrayList<>(schema.indexes());
        indexes.removeIf(index -> !index.isReadyAt(timestamp));
        for (IndexDefinition dropping : schema.listNeededDroppingIndexes()) {
            Predicate<IndexDefinition> isVersion = index -> index.scope().equals(dropping.scope());
            indexes.removeIf(isVersion.and(index -> !index.unique()));
            if (indexes.stream().noneMatch(isVersion)) {
                indexes.add(dropping);
            }
        }
        return new SchemaSpec(
                        indexes.stream().map(SchemaSpec.Index::of).toList(), schema.edgeOrders(), schema.expiryRules())
                .withFeed(schema.feed());
    }

    private CompletableFuture<byte[]> readChanges(byte[] body, RequestContext context) {
        FeedCursor cursor = FeedCursor.parse(new String(body, StandardCharsets.UTF_8));
        // The records exist as pulled, and in the response.
        int pageBytes = (int) Math.min(MAX_CHANGES_PAGE_BYTES, context.getMaxMemoryBytes() / 4);
        context.reserveMemory(2L * pageBytes);
        long startMillis = runtime.getEpochMillis();
        return new FeedMerger(view)
                .readPage(cursor, pageBytes, context.getDeadlineNanos())
                .thenCompose(changes -> {
                    Schema schema = view.getMap().schema();
                    ArchivePage page =
                            new ArchivePage(changes, startMillis, schema.version(), encodeArchivedSchema(schema));
                    return runtime.getLoop().runInBackground(() -> ArchivePage.BODY_CODEC.toBytes(page));
                });
    }

    private CompletableFuture<byte[]> readHistory(byte[] body) {
        String[] cursors = new String(body, StandardCharsets.UTF_8).split(" ", 2);
        long firstTimestamp = FeedCursor.parse(cursors[0]).version().commitTimestamp();
        long lastTimestamp =
                FeedCursor.parse(cursors[cursors.length - 1]).version().commitTimestamp();
        return view.getTimestamp()
                .thenCompose(presentTimestamp -> new FeedMerger(view)
                        .fetchHistory(firstTimestamp, lastTimestamp, true)
                        .thenCompose(history -> history.hasTime(lastTimestamp)
                                ? fetchSetbacks(history, lastTimestamp)
                                        .thenApply(setbacks -> convertHistory(history, presentTimestamp, setbacks))
                                : CompletableFuture.completedFuture(ArchiveHistory.EMPTY)))
                .thenApply(ArchiveHistory.BODY_CODEC::toBytes);
    }

    /** The opposite step of one within {@code range} may be anywhere in the history. */
    private CompletableFuture<List<ClockSetback>> fetchSetbacks(CommitHistory range, long lastTimestamp) {
        return ClockSetback.hasClockStep(range)
                ? new FeedMerger(view).fetchHistory(0, lastTimestamp, false).thenApply(ClockSetback::listSetbacks)
                : CompletableFuture.completedFuture(List.of());
    }

    /** An index that {@code schema} has as ready was checked against the data before that schema was stored. */
    private static byte[] encodeArchivedSchema(Schema schema) {
        return Json.toBytes(getReadySchema(schema, IndexDefinition.DROPPING).withFeed(null));
    }

    private static ArchiveHistory convertHistory(
            CommitHistory history, long presentTimestamp, List<ClockSetback> setbacks) {
        return new ArchiveHistory(
                new CommitHistory(history.anchors(), List.of()),
                history.schemas().stream()
                        .map(entry -> new ArchiveHistory.SchemaChange(
                                entry.timestamp(),
                                history.getEpochMillis(entry.timestamp(), Long.MAX_VALUE),
                                encodeArchivedSchema(entry.schema()),
                                entry.followsPrevious()))
                        .toList(),
                presentTimestamp,
                setbacks);
    }

    private CompletableFuture<byte[]> readPage(PageRequest request) {
        NodeInfo node = view.getMap().findNode(request.nodeName());
        if (node == null || node.role() != NodeRole.STORAGE) {
            throw StratagraphException.invalidRequest("The cluster has no storage node=" + request.nodeName());
        }
        return runtime.getRpc()
                .call(node.address(), BackupMethods.READ_PAGE, request, PAGE_TIMEOUT_NANOS)
                .thenApply(BackupMethods.READ_PAGE.responseCodec()::toBytes)
                .exceptionallyCompose(error -> PinnedSnapshot.convertFailure(node.name(), error));
    }
}
