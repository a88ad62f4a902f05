package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.protocol.index.SearchResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SearchQueueTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final SearchQueue queue = new SearchQueue();
    private final List<Long> servedTimestamps = new ArrayList<>();

    @Test
    void servesAnEarlierSnapshotBehindALaterOne() {
        addSearch(30, 0);
        addSearch(10, 0);
        addSearch(20, 0);

        serveSearches(9, 0);
        assertThat(servedTimestamps).isEmpty();
        serveSearches(10, 0);
        assertThat(servedTimestamps).containsExactly(10L);
        serveSearches(20, 0);
        assertThat(servedTimestamps).containsExactly(10L, 20L);
    }

    @Test
    void failsOnlyOverdueSearchesWhileTheReplicaStaysStale() {
        CompletableFuture<SearchResponse> first = addSearch(10, 0);
        CompletableFuture<SearchResponse> second = addSearch(10, 1);

        serveSearches(9, SECOND_NANOS);

        assertThat(first).isCompletedExceptionally();
        assertThat(second).isNotDone();
    }

    private CompletableFuture<SearchResponse> addSearch(long timestamp, long nowNanos) {
        return queue.add(new SearchRequest(0, 0, 0, timestamp, KeyRanges.ALL_VALUES, null, false, 1), nowNanos);
    }

    private void serveSearches(long freshTimestamp, long nowNanos) {
        queue.serve(freshTimestamp, nowNanos, request -> {
            servedTimestamps.add(request.readTimestamp());
            return new CompletableFuture<>();
        });
    }
}
