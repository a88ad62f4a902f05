package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.cache.CachedLists.Prefix;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the bases of entries, in partitions with the names and layout of {@code updater}, with the ordinary reads of a snapshot. A base is empty if it is too large to cache. */
record FillReader(Snapshot snapshot, CacheUpdater updater, CacheOptions options) {
    /** The estimate of a decoded record is at most about this many times its packed size. */
    private static final int MAX_DECODED_BYTES = 32 * CachedRow.MAX_BYTES;

    /** Returns the bases of the first of {@code ids}. */
    CompletableFuture<List<Optional<byte[]>>> readRows(List<ElementId> ids) {
        return snapshot.readLeadingVertices(ids, VertexQuery.WHOLE)
                .thenApply(rows -> rows.stream()
                        .map(row -> row != null && RecordSizes.estimateVertexBytes(row) > MAX_DECODED_BYTES
                                ? Optional.<byte[]>empty()
                                : Optional.of(CachedRow.encode(row, updater.cache.names)))
                        .toList());
    }

    /** Most vertices have few edges, so one read for all labels completes them. The others take a read for each label. */
    CompletableFuture<List<Optional<byte[]>>> readLists(List<ElementId> ids, List<Fill.ListShape> shapes) {
        List<String> labels =
                shapes.stream().map(shape -> getName(shape.label())).toList();
        if (labels.size() == 1 || !Collections.disjoint(labels, updater.layout.migratingLabels())) {
            return readEachLabel(ids, shapes);
        }
        AdjacencyQuery query = AdjacencyQuery.of(
                shapes.getFirst().direction(), labels, options.shortListLength(), AdjacencyQuery.Output.EDGES);
        return snapshot.readEdges(ids, query).thenCompose(pages -> {
            List<ElementId> incompleteIds = new ArrayList<>();
            for (int index = 0; index < ids.size(); index++) {
                if (!isComplete(pages.get(index))) {
                    incompleteIds.add(ids.get(index));
                }
            }
            return readEachLabel(incompleteIds, shapes).thenApply(bases -> {
                Iterator<Optional<byte[]>> remaining = bases.iterator();
                return pages.stream()
                        .map(page -> isComplete(page)
                                ? encodeLists(shapes, index -> selectLabel(page.items(), labels.get(index)))
                                : remaining.next())
                        .toList();
            });
        });
    }

    private boolean isComplete(Page<EdgeRecord> page) {
        return !page.hasNext() && page.items().size() < options.shortListLength();
    }

    private static Prefix selectLabel(List<EdgeRecord> edges, String label) {
        List<EdgeRecord> selected = new ArrayList<>(edges);
        selected.removeIf(edge -> !edge.key().label().equals(label));
        return new Prefix(selected, false, false);
    }

    private CompletableFuture<List<Optional<byte[]>>> readEachLabel(List<ElementId> ids, List<Fill.ListShape> shapes) {
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return Futures.collectAll(
                        shapes.stream().map(shape -> readPrefixes(ids, shape)).toList())
                .thenApply(prefixes -> IntStream.range(0, ids.size())
                        .mapToObj(vertex ->
                                encodeLists(shapes, index -> prefixes.get(index).get(vertex)))
                        .toList());
    }

    /** {@code prefixes} takes an index of {@code shapes}. */
    private Optional<byte[]> encodeLists(List<Fill.ListShape> shapes, IntFunction<Prefix> prefixes) {
        ByteWriter writer = new ByteWriter(256);
        for (int index = 0; index < shapes.size(); index++) {
            Fill.ListShape shape = shapes.get(index);
            CachedLists.writeList(
                    writer, shape, updater.getOrderKey(shape.label()), prefixes.apply(index), updater.cache.names);
        }
        return Optional.of(writer.toByteArray());
    }

    /** The order of a label that is migrating changes without an event, so its lists are not cached. */
    private CompletableFuture<List<Prefix>> readPrefixes(List<ElementId> ids, Fill.ListShape shape) {
        if (updater.layout.migratingLabels().contains(getName(shape.label()))) {
            return CompletableFuture.completedFuture(Collections.nCopies(ids.size(), Prefix.UNCACHEABLE));
        }
        int maxLength = shape.length().getEdgeCount(options);
        return snapshot.readEdges(ids, createQuery(shape, null, maxLength))
                .thenCompose(pages -> Futures.collectAll(IntStream.range(0, ids.size())
                        .mapToObj(index -> collectEdges(pages.get(index))
                                .thenCompose(edges -> edges.isEmpty()
                                        ? CompletableFuture.completedFuture(Prefix.UNCACHEABLE)
                                        : verifyOrder(ids.get(index), shape, edges.get(), maxLength)))
                        .toList()));
    }

    /** Storage sorts the values of each type apart, so the rest of a truncated list may have higher values than its first edges. */
    private CompletableFuture<Prefix> verifyOrder(
            ElementId id, Fill.ListShape shape, List<EdgeRecord> edges, int maxLength) {
        int orderKey = updater.getOrderKey(shape.label());
        if (edges.size() < maxLength || orderKey == NameTable.NO_TOKEN) {
            return CompletableFuture.completedFuture(new Prefix(edges, edges.size() >= maxLength, false));
        }
        String key = getName(orderKey);
        List<EdgeKey> expected = edges.stream()
                .filter(edge -> edge.properties().containsKey(key))
                .map(EdgeRecord::key)
                .toList();
        return snapshot.readEdges(
                        List.of(id), createQuery(shape, new PropertyOrder(key, true), Math.max(1, expected.size())))
                .thenCompose(pages -> collectEdges(pages.getFirst()))
                .thenApply(ordered -> new Prefix(
                        edges,
                        true,
                        ordered.isPresent()
                                && expected.equals(ordered.get().stream()
                                        .map(EdgeRecord::key)
                                        .toList())));
    }

    private String getName(int token) {
        return updater.cache.names.getName(token);
    }

    private AdjacencyQuery createQuery(Fill.ListShape shape, @Nullable PropertyOrder order, int limit) {
        return new AdjacencyQuery(
                shape.direction(),
                List.of(getName(shape.label())),
                null,
                List.of(),
                order,
                limit,
                AdjacencyQuery.Output.EDGES,
                order == null ? null : List.of());
    }

    /** Returns the edges of all pages, or nothing if they are too large. */
    private static CompletableFuture<Optional<List<EdgeRecord>>> collectEdges(Page<EdgeRecord> firstPage) {
        if (!firstPage.hasNext()) {
            return CompletableFuture.completedFuture(Optional.of(firstPage.items()));
        }
        List<EdgeRecord> edges = new ArrayList<>();
        return firstPage
                .visitPages(page -> {
                    edges.addAll(page);
                    return !isOversized(edges);
                })
                .thenApply(_ -> isOversized(edges) ? Optional.empty() : Optional.of(edges));
    }

    private static boolean isOversized(List<EdgeRecord> edges) {
        return edges.stream().mapToLong(RecordSizes::estimateEdgeBytes).sum() > MAX_DECODED_BYTES;
    }
}
