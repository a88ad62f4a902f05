package io.stratagraph.bench.load;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.GeneratedLinks;
import io.stratagraph.bench.data.GeneratedPayments;
import io.stratagraph.bench.data.Mix;
import io.stratagraph.bench.data.PropertyKeys;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.client.load.BatchSource;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadRow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides the generated graph into batches: ranges of vertices, then the outgoing edges of ranges of accounts. */
public record DatasetBatches(Dataset dataset, int batchRowCount) {
    private static final int EDGES_PER_ACCOUNT = 22;

    /** Generates its rows on first use, so that the loader's threads share that work. */
    private static final class Batch implements BatchSource {
        private final int firstVertex;
        private final int endVertex;
        private final BiConsumer<Integer, List<LoadRow>> generator;
        private final double progress;
        private @Nullable List<LoadRow> rows;

        Batch(int firstVertex, int endVertex, BiConsumer<Integer, List<LoadRow>> generator, double progress) {
            this.firstVertex = firstVertex;
            this.endVertex = endVertex;
            this.generator = generator;
            this.progress = progress;
        }

        private List<LoadRow> getRows() {
            if (rows == null) {
                rows = new ArrayList<>();
                for (int vertex = firstVertex; vertex < endVertex; vertex++) {
                    generator.accept(vertex, rows);
                }
            }
            return rows;
        }

        @Override
        public int getRowCount() {
            return getRows().size();
        }

        @Override
        public LoadRow buildRow(int rowIndex) {
            return getRows().get(rowIndex);
        }

        @Override
        public String getLocation(int rowIndex) {
            return "generated row %d of the batch from vertex %d".formatted(rowIndex, firstVertex);
        }

        @Override
        public double getProgress() {
            return progress;
        }
    }

    public BulkLoader.Summary loadGraph(BulkLoader loader) throws InterruptedException {
        double vertexShare = (double) dataset.getVertexCount()
                / (dataset.getVertexCount() + dataset.getSpec().edgeCount());
        submitBatches(loader, dataset.getVertexCount(), batchRowCount, this::addVertex, 0, vertexShare);
        loader.awaitBatches();
        int accountsPerBatch = Math.ceilDiv(batchRowCount, EDGES_PER_ACCOUNT);
        submitBatches(loader, dataset.getCount(VertexKind.ACCOUNT), accountsPerBatch, this::addEdges, vertexShare, 1);
        return loader.awaitBatches();
    }

    /** Returns all batches at once, those of the vertices first. Only a small graph fits into memory that way. */
    public List<LoadBatch> listBatches() {
        List<LoadRow> rows = new ArrayList<>();
        IntStream.range(0, dataset.getVertexCount()).forEach(vertex -> addVertex(vertex, rows));
        IntStream.range(0, dataset.getCount(VertexKind.ACCOUNT)).forEach(account -> addEdges(account, rows));
        return Stream.of(rows.subList(0, dataset.getVertexCount()), rows.subList(dataset.getVertexCount(), rows.size()))
                .flatMap(part -> part.stream().gather(Gatherers.windowFixed(batchRowCount)))
                .map(batchRows -> new LoadBatch(batchRows, false))
                .toList();
    }

    private static void submitBatches(
            BulkLoader loader,
            int vertexCount,
            int verticesPerBatch,
            BiConsumer<Integer, List<LoadRow>> generator,
            double startProgress,
            double endProgress)
            throws InterruptedException {
        for (int first = 0; first < vertexCount; first += verticesPerBatch) {
            int end = Math.min(vertexCount, first + verticesPerBatch);
            double progress = startProgress + (endProgress - startProgress) * end / vertexCount;
            if (!loader.submit(new Batch(first, end, generator, progress))) {
                return;
            }
        }
    }

    private void addVertex(int vertex, List<LoadRow> rows) {
        List<LoadRow.Property> properties = new ArrayList<>();
        dataset.getProperties(vertex)
                .forEach((key, value) -> properties.add(new LoadRow.Property(key, List.of(value), true)));
        rows.add(new LoadRow.VertexRow(getId(vertex), dataset.getKind(vertex).getLabel(), properties));
    }

    /** An edge's local id only has to tell parallel edges apart, and a small one takes the least disk space. */
    private void addEdges(int account, List<LoadRow> rows) {
        int[] identifiers = new int[GeneratedLinks.MAX_LINKS_PER_ACCOUNT];
        int linkCount = dataset.getLinks().getIdentifiers(account, identifiers);
        for (int index = 0; index < linkCount; index++) {
            Map<String, Object> properties = dataset.getSpec().mix() == Mix.WINDOWED
                    ? Map.of(
                            PropertyKeys.CREATED_AT, dataset.getLinks().getCreatedAtMillis(account, identifiers[index]))
                    : Map.of();
            rows.add(createEdge(account, identifiers[index], 0, properties));
        }
        GeneratedPayments payments = dataset.getPayments();
        long firstSlot = payments.getFirstSlot(account);
        long endSlot = payments.getFirstSlot(account + 1);
        for (long slot = firstSlot; slot < endSlot; slot++) {
            GeneratedPayments.Payment payment = payments.getPaymentInSlot(slot);
            Map<String, Object> properties = new LinkedHashMap<>(4);
            properties.put(PropertyKeys.AMOUNT, payment.amount());
            properties.put(PropertyKeys.CREATED_AT, payment.createdAtMillis());
            rows.add(createEdge(account, payment.seller(), slot - firstSlot, properties));
        }
    }

    private LoadRow createEdge(int account, int target, long localId, Map<String, Object> properties) {
        String label = dataset.getKind(target).getIncomingEdgeLabel();
        EdgeKey key = new EdgeKey(getId(account), label, getId(target), ElementId.of(localId), false);
        return new LoadRow.EdgeRow(new EdgeRecord(key, properties));
    }

    private ElementId getId(int vertex) {
        return Objects.requireNonNull(ElementId.tryConvert(dataset.getId(vertex)));
    }
}
