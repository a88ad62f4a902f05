package io.stratagraph.client.load;

import io.stratagraph.client.TerminalText;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import io.stratagraph.protocol.load.LoadRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Builds and sends batches in parallel. Memory is bounded by the concurrency, because {@link #submit} blocks.
 *
 * <p>A refused batch applies nothing. It is halved until each bad row stands alone, so the good rows are loaded and the
 * bad ones are reported with the server's reason. The load stops after {@code maxBadRowCount} bad rows.
 */
public final class BulkLoader implements AutoCloseable {
    private static final int DEFAULT_BATCHES_PER_SERVER = 8;

    /** A row that was not loaded. */
    public record BadRow(String location, String cause) {}

    /**
     * The totals of a load.
     *
     * @param multiValuedCountsByKey see {@link LoadResult}; {@code multiValuedPropertyCount} is their sum
     * @param stopped whether too many rows were bad and the rest was not read
     */
    public record Summary(
            long vertexRowCount,
            long edgeRowCount,
            long multiValuedPropertyCount,
            Map<String, Long> multiValuedCountsByKey,
            double seconds,
            int resendCount,
            boolean stopped,
            List<BadRow> badRows) {}

    private record IndexedRow(int index, LoadRow row) {}

    private final BatchSender sender;
    private final ProgressBar progressBar;

    private final int maxBadRowCount;
    private final boolean replacesSingleValues;
    private final ExecutorService executor;
    private final BatchWindow window;
    private final AtomicReference<Throwable> failure = new AtomicReference<>();
    private final long startNanos = System.nanoTime();
    private final List<BadRow> badRows = new ArrayList<>();
    private final Map<String, Long> multiValuedCountsByKey = new TreeMap<>();
    private long vertexRowCount;
    private long edgeRowCount;

    /** A {@code concurrency} of 0 chooses the most batches in flight from the number of front servers. */
    public BulkLoader(
            BatchSender sender,
            ProgressBar progressBar,
            int concurrency,
            int maxBadRowCount,
            boolean replacesSingleValues) {
        this.sender = sender;
        this.progressBar = progressBar;
        int maxConcurrency = concurrency > 0 ? concurrency : DEFAULT_BATCHES_PER_SERVER * sender.getServerCount();
        this.maxBadRowCount = maxBadRowCount;
        this.replacesSingleValues = replacesSingleValues;
        // Reusing few threads keeps a small window on few front servers, whose code is then compiled.
        this.executor = Executors.newCachedThreadPool();
        this.window = new BatchWindow(maxConcurrency);
    }

    /** Starts to load {@code source} once the {@link BatchWindow} has room. Returns false if the load has stopped. */
    public boolean submit(BatchSource source) throws InterruptedException {
        if (isStopped()) {
            return false;
        }
        window.acquire();
        long batchStartNanos = System.nanoTime();
        executor.execute(() -> {
            try {
                loadBatch(source);
            } catch (RuntimeException | Error error) {
                failure.compareAndSet(null, error);
            } finally {
                window.release(source.getRowCount(), System.nanoTime() - batchStartNanos);
            }
        });
        return true;
    }

    /** Waits for all submitted batches, as is necessary between vertices and their edges. Rethrows a failure. */
    public Summary awaitBatches() throws InterruptedException {
        window.awaitIdle();
        switch (failure.get()) {
            case null -> {}
            case RuntimeException exception -> throw exception;
            case Throwable error -> throw new IllegalStateException("A loader thread failed", error);
        }
        synchronized (this) {
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            return new Summary(
                    vertexRowCount,
                    edgeRowCount,
                    multiValuedCountsByKey.values().stream()
                            .mapToLong(Long::longValue)
                            .sum(),
                    new TreeMap<>(multiValuedCountsByKey),
                    seconds,
                    sender.getResendCount(),
                    isStopped(),
                    List.copyOf(badRows));
        }
    }

    private synchronized boolean isStopped() {
        return failure.get() != null || badRows.size() >= maxBadRowCount;
    }

    private void loadBatch(BatchSource source) {
        List<IndexedRow> rows = new ArrayList<>(source.getRowCount());
        for (int index = 0; index < source.getRowCount(); index++) {
            try {
                rows.add(new IndexedRow(index, source.buildRow(index)));
            } catch (StratagraphException exception) {
                reportBadRow(source, index, exception);
            }
        }
        sendRows(source, rows);
    }

    private void sendRows(BatchSource source, List<IndexedRow> rows) {
        if (rows.isEmpty() || isStopped()) {
            return;
        }
        try {
            LoadResult result =
                    sender.send(new LoadBatch(rows.stream().map(IndexedRow::row).toList(), replacesSingleValues));
            countRows(source, rows, result);
        } catch (StratagraphException exception) {
            if (rows.size() == 1) {
                reportBadRow(source, rows.getFirst().index(), exception);
            } else {
                sendRows(source, rows.subList(0, rows.size() / 2));
                sendRows(source, rows.subList(rows.size() / 2, rows.size()));
            }
        }
    }

    private synchronized void countRows(BatchSource source, List<IndexedRow> rows, LoadResult result) {
        result.multiValuedCounts()
                .forEach(count -> multiValuedCountsByKey.merge(count.key(), count.vertexCount(), Long::sum));
        if (rows.getFirst().row() instanceof LoadRow.EdgeRow
                || rows.getFirst().row() instanceof LoadRow.ExportedEdgeRow) {
            edgeRowCount += rows.size();
        } else {
            vertexRowCount += rows.size();
        }
        progressBar.update(source.getProgress(), vertexRowCount + edgeRowCount);
    }

    private synchronized void reportBadRow(BatchSource source, int rowIndex, StratagraphException exception) {
        if (badRows.size() < maxBadRowCount) {
            source.handleBadRow(rowIndex);
            String location = source.getLocation(rowIndex);
            badRows.add(new BadRow(location, exception.getDetail()));
            progressBar.printLine(TerminalText.escapeControlCharacters(location + ": " + exception.getDetail()));
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
