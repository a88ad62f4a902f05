package io.stratagraph.client.backup;

import io.stratagraph.client.AdminClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import io.stratagraph.protocol.backup.BackupMethods.PageRequest;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import io.stratagraph.runtime.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Pins one snapshot and copies it into data files. All partitions advance in turn, so that no pin expires unread. */
public final class SnapshotExporter {
    private static final int MAX_PAGES_IN_FLIGHT = 8;
    private static final int PROGRESS_INTERVAL_SECONDS = 5;

    public interface FileFactory {
        OutputStream createDataFile(ElementKind kind, int partition) throws IOException;
    }

    private final AdminClient client;
    private final FileFactory files;
    private final Consumer<String> progressListener;
    private final Semaphore pagePermits = new Semaphore(MAX_PAGES_IN_FLIGHT, true);
    private final AtomicLong vertexCount = new AtomicLong();
    private final AtomicLong edgeCount = new AtomicLong();

    public SnapshotExporter(AdminClient client, FileFactory files, Consumer<String> progressListener) {
        this.client = client;
        this.files = files;
        this.progressListener = progressListener;
    }

    /** Writes the data files, and returns the manifest that describes them. */
    public BackupManifest export() throws InterruptedException {
        Session session = BackupMethods.SESSION_CODEC.fromBytes(
                client.callWithRetries(BackupMethods.BEGIN_OPERATION, new byte[0]));
        try {
            exportPartitions(session);
        } finally {
            endSession(session);
        }
        return new BackupManifest(
                BackupManifest.FORMAT_VERSION,
                session.timestamp(),
                session.nodeNames().size(),
                vertexCount.get(),
                edgeCount.get(),
                session.schema());
    }

    private void exportPartitions(Session session) throws InterruptedException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletionService<Integer> tasks = new ExecutorCompletionService<>(executor);
            int remainingCount = session.nodeNames().size();
            for (int index = 0; index < remainingCount; index++) {
                int partition = index;
                tasks.submit(() -> {
                    exportFile(session, partition, ElementKind.VERTICES, vertexCount);
                    exportFile(session, partition, ElementKind.EDGES, edgeCount);
                    return partition;
                });
            }
            try {
                for (; remainingCount > 0; remainingCount--) {
                    awaitNextTask(tasks);
                }
            } finally {
                executor.shutdownNow();
            }
        }
    }

    private void awaitNextTask(CompletionService<Integer> tasks) throws InterruptedException {
        Future<Integer> task;
        while ((task = tasks.poll(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS)) == null) {
            progressListener.accept(
                    String.format(Locale.ROOT, "Read %,d vertices and %,d edges", vertexCount.get(), edgeCount.get()));
        }
        try {
            task.get();
        } catch (ExecutionException e) {
            throw new CommandException(
                    "Cannot read the snapshot: %s".formatted(Futures.unwrap(e).getMessage()), e);
        }
    }

    private void exportFile(Session session, int partition, ElementKind kind, AtomicLong recordCount)
            throws IOException, InterruptedException {
        try (BlockFile.Writer file = new BlockFile.Writer(files.createDataFile(kind, partition))) {
            byte[] cursor = null;
            do {
                PageRequest request = new PageRequest(
                        session.backupId(), partition, session.nodeNames().get(partition), kind, cursor);
                pagePermits.acquire();
                try {
                    Page page = BackupMethods.READ_PAGE
                            .responseCodec()
                            .fromBytes(client.callWithRetries(
                                    BackupMethods.READ_OPERATION,
                                    BackupMethods.READ_PAGE.requestCodec().toBytes(request)));
                    file.writeBlock(page.records());
                    recordCount.addAndGet(page.recordCount());
                    cursor = page.cursor();
                } finally {
                    pagePermits.release();
                }
            } while (cursor != null);
            file.finish();
        }
    }

    private void endSession(Session session) {
        try {
            client.call(BackupMethods.END_OPERATION, BackupMethods.SESSION_CODEC.toBytes(session));
        } catch (StratagraphException e) {
            progressListener.accept("The snapshot was not released and will expire by itself: " + e.getMessage());
        }
    }
}
