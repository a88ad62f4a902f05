package io.stratagraph.storage;

import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Serves {@link StreamMethods#SYNC} on the first loop: divides its cursors among the loops, and joins their results. */
record StreamServer(LoopAssignment assignment, List<LoopHandle> loops) {
    CompletableFuture<StreamMethods.SyncResponse> sync(StreamMethods.SyncRequest request) {
        List<StreamMethods.Cursor> cursors = request.cursors();
        Map<Integer, List<Integer>> cursorIndexesByLoop = new TreeMap<>();
        IntStream.range(0, cursors.size())
                .forEach(index -> cursorIndexesByLoop
                        .computeIfAbsent(
                                assignment
                                        .getLoopIndexes()
                                        .getOrDefault(cursors.get(index).partition(), 0),
                                _ -> new ArrayList<>())
                        .add(index));
        StreamMethods.Result[] results = new StreamMethods.Result[cursors.size()];
        List<CompletableFuture<Void>> parts = new ArrayList<>();
        cursorIndexesByLoop.forEach((loopIndex, indexes) -> parts.add(loops.get(loopIndex)
                .call(loop -> CompletableFuture.completedFuture(indexes.stream()
                        .map(index -> loop.partitions.syncStream(request, cursors.get(index)))
                        .toList()))
                .thenAccept(part -> {
                    for (int index = 0; index < part.size(); index++) {
                        results[indexes.get(index)] = part.get(index);
                    }
                })));
        return Futures.collectAll(parts).thenApply(_ -> new StreamMethods.SyncResponse(List.of(results)));
    }
}
