package io.stratagraph.bench.load;

import io.stratagraph.bench.client.RequestFailure;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.run.BenchmarkRecords;
import io.stratagraph.bench.run.BenchmarkRecords.LoadState;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.load.BatchSender;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.client.load.ProgressBar;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/**
 * Loads a generated graph, and records its parameters in the graph. The record is written first, so that an interrupted
 * load resumes only with the same data and the same batches.
 */
public record DatasetLoader(StockSender gremlin, DatasetSpec spec, int concurrency, PrintWriter progress) {
    public static final int DEFAULT_BATCH_ROW_COUNT = 4_000;

    /** Applies the workload's schema and loads the graph through the bulk loader. */
    public BulkLoader.Summary loadInBulk(AdminClient client, int batchRowCount)
            throws IOException, InterruptedException {
        BatchSender sender = BatchSender.discoverServers(client, progress::println);
        LoadState state = beginLoad(batchRowCount, true);
        new SchemaClient(client).apply(readSchema(), ApplyOptions.KEEP_EXISTING, progress::println);
        return loadGraph(sender, state);
    }

    public static SchemaSpec readSchema() throws IOException {
        try (InputStream schema = Objects.requireNonNull(DatasetLoader.class.getResourceAsStream("schema.yaml"))) {
            return SchemaFile.parse(
                    new String(schema.readAllBytes(), StandardCharsets.UTF_8), "the benchmark's schema");
        }
    }

    /** Loads the graph into any Gremlin server that already has the schema and accepts supplied ids. */
    public BulkLoader.Summary loadThroughGremlin(int endpointCount) throws InterruptedException {
        List<Function<LoadBatch, LoadResult>> servers = IntStream.range(0, endpointCount)
                .<Function<LoadBatch, LoadResult>>mapToObj(index -> batch -> sendThroughGremlin(index, batch))
                .toList();
        return loadGraph(new BatchSender(servers), beginLoad(GremlinBatches.BATCH_ROW_COUNT, false));
    }

    private LoadResult sendThroughGremlin(int endpointIndex, LoadBatch batch) {
        try {
            gremlin.execute(
                    endpointIndex,
                    GremlinBatches.buildTraversal(EmptyGraph.instance().traversal(), batch));
            return LoadResult.EMPTY;
        } catch (RequestFailure failure) {
            throw new CommandException(
                    "A batch failed; empty the graph and load again: " + failure.getMessage(), failure);
        }
    }

    private LoadState beginLoad(int batchRowCount, boolean canResume) {
        BenchmarkRecords records = new BenchmarkRecords(gremlin);
        LoadState state = records.readLoadState();
        if (state == null) {
            state = new LoadState(spec, batchRowCount, false);
            records.writeLoadState(state);
        } else if (!state.spec().equals(spec)) {
            throw new CommandException(
                    "The graph already holds %s; load %s into an empty cluster".formatted(state.spec(), spec));
        } else if (state.isComplete()) {
            progress.println("The graph is already loaded");
        } else if (canResume && state.batchRowCount() != GremlinBatches.BATCH_ROW_COUNT) {
            progress.println("Resuming an interrupted load");
        } else {
            throw new CommandException("A load through Gremlin cannot be resumed; empty the graph and load again");
        }
        return state;
    }

    private BulkLoader.Summary loadGraph(BatchSender sender, LoadState state) throws InterruptedException {
        try (ProgressBar progressBar = new ProgressBar(progress);
                BulkLoader loader = new BulkLoader(sender, progressBar, concurrency, 1, false)) {
            if (state.isComplete()) {
                return loader.awaitBatches();
            }
            BulkLoader.Summary summary = new DatasetBatches(new Dataset(spec), state.batchRowCount()).loadGraph(loader);
            if (summary.stopped()) {
                throw new CommandException(
                        "The generated graph conflicts with existing data; load it into an empty cluster");
            }
            new BenchmarkRecords(gremlin).writeLoadState(new LoadState(spec, state.batchRowCount(), true));
            return summary;
        }
    }
}
