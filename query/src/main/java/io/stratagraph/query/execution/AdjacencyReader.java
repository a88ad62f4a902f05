package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.transaction.EdgeTest;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.read.Page;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Reads adjacency lists as pages of traverser values. Once a query has read many lists, it keeps their first pages, so that
 * a vertex that many paths reach is read and decoded once, whatever the paths, the iteration and the child plan.
 */
final class AdjacencyReader {
    /** A smaller query rarely repeats a vertex. */
    private static final int UNCACHED_LIST_COUNT = 48;

    private static final long MAX_CACHE_BYTES = 16 << 20;
    private static final int LIST_OVERHEAD_BYTES = 200;

    /** Bounds the pages that are in memory before a step charges them. */
    private static final int MAX_READ_AHEAD_COUNT = 8;

    private record StartedRead(ElementId id, AdjacencyQuery query, CompletableFuture<List<Page<Object>>> result) {}

    private final GraphReader reader;
    private final LongConsumer memory;
    private final Map<AdjacencyQuery, Map<ElementId, Page<Object>>> firstPages = new HashMap<>();
    private List<StartedRead> startedReads = List.of();
    private long listCount;
    private long cacheBytes;
    /** Changes with every invalidation. A read that was pending during one is not cached. */
    private int version;

    AdjacencyReader(GraphReader reader, LongConsumer memory) {
        this.reader = reader;
        this.memory = memory;
    }

    /** Returns the approximate heap size of {@code page}, from that of its first item. */
    static long estimateBytes(Page<Object> page) {
        int itemCount = page.items().size();
        return itemCount == 0
                ? 0
                : itemCount * Values.estimateBytes(page.items().get(0));
    }

    void enableCache() {
        listCount += UNCACHED_LIST_COUNT;
    }

    void invalidateEndpoints(EdgeKey edge) {
        version++;
        for (Map<ElementId, Page<Object>> pages : firstPages.values()) {
            pages.remove(edge.outVertex());
            pages.remove(edge.inVertex());
        }
    }

    void clearCache() {
        version++;
        firstPages.clear();
        memory.accept(-cacheBytes);
        cacheBytes = 0;
    }

    /** Returns the first page at each of {@code ids}. If {@code query} counts, its only item is the total. */
    CompletableFuture<List<Page<Object>>> readFirstPages(List<ElementId> ids, AdjacencyQuery query) {
        listCount += ids.size();
        if (listCount <= UNCACHED_LIST_COUNT) {
            return readUncached(ids, query);
        }
        if (cacheBytes > MAX_CACHE_BYTES) {
            clearCache();
        }
        Map<ElementId, Page<Object>> cache = firstPages.computeIfAbsent(query, _ -> HashMap.newHashMap(ids.size()));
        List<Page<Object>> pages = new ArrayList<>(ids.size());
        Object2IntOpenHashMap<ElementId> missingIndexes = new Object2IntOpenHashMap<>(ids.size());
        missingIndexes.defaultReturnValue(-1);
        List<ElementId> missingIds = new ArrayList<>();
        // For each of the ids without a cached page, its index in missingIds.
        int[] readIndexes = new int[ids.size()];
        for (int index = 0; index < readIndexes.length; index++) {
            ElementId id = ids.get(index);
            Page<Object> page = cache.get(id);
            pages.add(page);
            if (page == null) {
                int readIndex = missingIndexes.putIfAbsent(id, missingIds.size());
                if (readIndex < 0) {
                    readIndex = missingIds.size();
                    missingIds.add(id);
                }
                readIndexes[index] = readIndex;
            }
        }
        int startVersion = version;
        return readUncached(missingIds, query).thenApply(loaded -> {
            for (int index = 0; index < readIndexes.length; index++) {
                if (pages.get(index) == null) {
                    pages.set(index, loaded.get(readIndexes[index]));
                }
            }
            long byteCount = 0;
            for (int index = 0; index < missingIds.size() && version == startVersion; index++) {
                Page<Object> page = loaded.get(index);
                cache.put(missingIds.get(index), page);
                byteCount += estimateBytes(page) + LIST_OVERHEAD_BYTES;
            }
            cacheBytes += byteCount;
            memory.accept(byteCount);
            return pages;
        });
    }

    /** Starts the read that a step is about to make with the same instance of {@code query}, unless many have started. */
    void readAhead(ElementId id, AdjacencyQuery query) {
        if (startedReads.size() < MAX_READ_AHEAD_COUNT) {
            startedReads = startedReads.isEmpty() ? new ArrayList<>(2) : startedReads;
            startedReads.add(new StartedRead(id, query, startRead(List.of(id), query)));
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each step has its own instance of a query.
    CompletableFuture<List<Page<Object>>> readUncached(List<ElementId> ids, AdjacencyQuery query) {
        for (int index = 0; index < startedReads.size() && ids.size() == 1; index++) {
            StartedRead read = startedReads.get(index);
            if (read.query == query && read.id.equals(ids.getFirst())) {
                return startedReads.remove(index).result;
            }
        }
        return startRead(ids, query);
    }

    /** Reads edges or neighbors, of which later steps keep only those that pass {@code laterFilters}. */
    @SuppressWarnings("unchecked") // Nothing is added to a page.
    CompletableFuture<List<Page<Object>>> readCandidates(
            List<ElementId> ids, AdjacencyQuery query, EdgeTest laterFilters) {
        if (query.output() == AdjacencyQuery.Output.NEIGHBORS) {
            return (CompletableFuture<List<Page<Object>>>)
                    (CompletableFuture<?>) reader.readNeighbors(ids, query, laterFilters);
        }
        Direction otherEnd = query.direction().getOpposite();
        return reader.readEdgeCandidates(ids, query, laterFilters).thenApply(pages -> convertPages(pages, otherEnd));
    }

    /** Neighbors stay ids, as in a batch. */
    private CompletableFuture<List<Page<Object>>> startRead(List<ElementId> ids, AdjacencyQuery query) {
        if (query.getSummarizedKey() != null) {
            return reader.summarizeEdges(ids, query)
                    .thenApply(summaries -> summaries.stream()
                            .map(summary -> Page.ofLast(List.<Object>of(summary)))
                            .toList());
        }
        if (query.output() == AdjacencyQuery.Output.COUNT) {
            return reader.countEdges(ids, query)
                    .thenApply(counts -> Arrays.stream(counts)
                            .mapToObj(count -> Page.ofLast(List.<Object>of(count)))
                            .toList());
        }
        return readCandidates(ids, query, EdgeTest.NONE);
    }

    private static List<Page<Object>> convertPages(List<Page<EdgeRecord>> pages, Direction otherEnd) {
        Function<List<EdgeRecord>, List<Object>> pageConversion = items -> {
            Object[] values = new Object[items.size()];
            for (int index = 0; index < values.length; index++) {
                values[index] = EdgeValue.convertEdge(items, index, otherEnd);
            }
            return Arrays.asList(values);
        };
        List<Page<Object>> converted = new ArrayList<>(pages.size());
        for (Page<EdgeRecord> page : pages) {
            converted.add(page.mapPages(pageConversion));
        }
        return converted;
    }
}
