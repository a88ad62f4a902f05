package io.stratagraph.client.snapshot;

import io.stratagraph.client.FrontServers;
import io.stratagraph.client.ParallelTasks;
import io.stratagraph.client.Retries;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import io.stratagraph.protocol.backup.BackupMethods.PageRequest;
import io.stratagraph.protocol.backup.BackupMethods.Selection;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that the replicas of a cluster keep pinned. Its pins are renewed until it is closed, so a job has no time limit. A
 * failed front server costs one page, and a failed storage node the partitions that were being read from it.
 */
public final class ClusterSnapshot implements SnapshotSource, AutoCloseable {
    private static final int MIN_DEFAULT_PARALLELISM = 2;

    /** How long a page is retried before its partition starts again on another replica. */
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration LAST_REPLICA_TIMEOUT = Duration.ofSeconds(30);

    /** How a job reaches its cluster. {@code parallelism} is the number of partitions read at once, or 0 for the default. */
    public record Connection(FrontServers servers, int parallelism, Consumer<String> progressListener) {}

    private static final class ReplicaFailedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ReplicaFailedException(StratagraphException cause) {
            super(cause.getDetail(), cause);
        }
    }

    private final Connection connection;
    private final Session session;
    private final Set<String> failedNodes = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService renewalTimer = Executors.newSingleThreadScheduledExecutor();
    private @Nullable MarkedVertexFilter markedVertexFilter;
    private boolean retainsPins;

    /** Continues to use the pins of {@code session}. */
    public ClusterSnapshot(Connection connection, Session session) {
        this.connection = connection;
        this.session = session;
        var _ = renewalTimer.scheduleWithFixedDelay(
                () -> sendSession(BackupMethods.RENEW_OPERATION),
                0,
                PinnedSnapshot.RENEWAL_PERIOD.toSeconds(),
                TimeUnit.SECONDS);
    }

    /** Pins a snapshot that has every write acknowledged so far. */
    public static ClusterSnapshot pinSnapshot(Connection connection) {
        byte[] session = Retries.callWithRetries(() ->
                connection.servers().callServer(0, server -> server.call(BackupMethods.BEGIN_OPERATION, new byte[0])));
        return new ClusterSnapshot(connection, Session.CODEC.fromBytes(session));
    }

    public Session getSession() {
        return session;
    }

    /** Returns the text of the change feed's cursor at this snapshot, or null if the feed is off. */
    public @Nullable String findFeedCursor() {
        FeedCursor cursor = session.cursor();
        return cursor == null ? null : cursor.toString();
    }

    /** Sets whether {@link #close} leaves the pins to their idle timeout, so that the job can be resumed. */
    void setRetainsPins(boolean retainsPins) {
        this.retainsPins = retainsPins;
    }

    @Override
    public <R> List<R> scanPartitions(String phase, PartitionTask<R> task) throws IOException, InterruptedException {
        if (markedVertexFilter == null) {
            markedVertexFilter = new MarkedVertexFilter(readMarkedIds());
        }
        return scanWithFilter(phase, task, markedVertexFilter);
    }

    private Set<ElementId> readMarkedIds() throws IOException, InterruptedException {
        Set<ElementId> markedIds = ConcurrentHashMap.newKeySet();
        PartitionTask<Integer> task = (partition, reader) -> {
            reader.readPages(new BackupMethods.Marks())
                    .forEach(page -> markedIds.addAll(BackupMethods.IDS_CODEC.fromBytes(page.records())));
            return partition;
        };
        scanWithFilter("Unfinished drops", task, new MarkedVertexFilter(Set.of()));
        return markedIds;
    }

    private <R> List<R> scanWithFilter(String phase, PartitionTask<R> task, MarkedVertexFilter filter)
            throws IOException, InterruptedException {
        PartitionTask<R> filteredTask =
                (partition, reader) -> task.processPartition(partition, filter.wrapReader(reader));
        int partitionCount = session.snapshot().holders().size();
        LongAdder recordCount = new LongAdder();
        return ParallelTasks.runTasks(
                partitionCount,
                getParallelism(),
                partitionIndex -> runWithFailover(partitionIndex, filteredTask, recordCount),
                finishedCount -> connection
                        .progressListener()
                        .accept(String.format(
                                Locale.ROOT,
                                "%s: %,d read, %d of %d partitions finished",
                                phase,
                                recordCount.sum(),
                                finishedCount,
                                partitionCount)));
    }

    /** A task keeps about one core busy, alternately here and on a storage node. */
    private int getParallelism() {
        if (connection.parallelism() > 0) {
            return connection.parallelism();
        }
        int nodeCount = (int) session.snapshot().holders().values().stream()
                .flatMap(List::stream)
                .distinct()
                .count();
        return Math.max(
                MIN_DEFAULT_PARALLELISM,
                Math.min(nodeCount, 2 * Runtime.getRuntime().availableProcessors()));
    }

    /** A task knows its partition only by {@code partitionIndex}, so that files and arrays are numbered without gaps. */
    private <R> R runWithFailover(int partitionIndex, PartitionTask<R> task, LongAdder recordCount) throws IOException {
        int partition = session.snapshot().listPartitions().get(partitionIndex);
        List<String> candidates = new ArrayList<>(session.snapshot().getHolders(partition));
        while (true) {
            String nodeName = candidates.stream()
                    .filter(name -> !failedNodes.contains(name))
                    .findFirst()
                    .orElse(candidates.getFirst());
            candidates.remove(nodeName);
            Duration retryTimeout = candidates.isEmpty() ? LAST_REPLICA_TIMEOUT : FAILOVER_TIMEOUT;
            try {
                return task.processPartition(
                        partitionIndex, new ReplicaReader(partition, nodeName, retryTimeout, recordCount));
            } catch (ReplicaFailedException e) {
                if (candidates.isEmpty()) {
                    throw new CommandException(
                            "No replica of partition=%d serves the snapshot: %s".formatted(partition, e.getMessage()),
                            e);
                }
                failedNodes.add(nodeName);
                connection
                        .progressListener()
                        .accept("Reading partition=%d again from another replica: %s"
                                .formatted(partition, e.getMessage()));
            }
        }
    }

    /** A failure is harmless: the next renewal comes long before the idle timeout, which also releases the pins. */
    private void sendSession(String operation) {
        byte[] body = Session.CODEC.toBytes(session);
        try {
            Retries.callWithRetries(
                    FAILOVER_TIMEOUT,
                    _ -> {},
                    () -> connection.servers().callServer(0, server -> server.call(operation, body)));
        } catch (StratagraphException | CommandException e) {
            connection
                    .progressListener()
                    .accept("Ignoring the failure of operation=%s: %s".formatted(operation, e.getMessage()));
        }
    }

    @Override
    public void close() {
        renewalTimer.shutdownNow();
        if (!retainsPins) {
            sendSession(BackupMethods.END_OPERATION);
        }
    }

    private final class ReplicaReader implements PartitionReader {
        private final int partition;
        private final String nodeName;
        private final Duration retryTimeout;
        private final LongAdder recordCount;

        ReplicaReader(int partition, String nodeName, Duration retryTimeout, LongAdder recordCount) {
            this.partition = partition;
            this.nodeName = nodeName;
            this.retryTimeout = retryTimeout;
            this.recordCount = recordCount;
        }

        @Override
        public Iterable<Page> readPages(Selection selection) {
            return () -> Stream.iterate(
                            Optional.of(readPage(selection, null)),
                            Optional::isPresent,
                            page -> page.map(Page::cursor).map(cursor -> readPage(selection, cursor)))
                    .map(Optional::orElseThrow)
                    .iterator();
        }

        private Page readPage(Selection selection, byte @Nullable [] cursor) {
            byte[] request = BackupMethods.READ_PAGE
                    .requestCodec()
                    .toBytes(new PageRequest(session.snapshot().id(), partition, nodeName, selection, cursor));
            try {
                byte[] response = Retries.callWithRetries(
                        retryTimeout,
                        _ -> {},
                        () -> connection
                                .servers()
                                .callServer(partition, server -> server.call(BackupMethods.READ_OPERATION, request)));
                Page page = BackupMethods.READ_PAGE.responseCodec().fromBytes(response);
                recordCount.add(page.recordCount());
                return page;
            } catch (StratagraphException e) {
                throw new ReplicaFailedException(e);
            }
        }
    }
}
