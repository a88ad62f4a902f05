package io.stratagraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.process.ProcessRuntime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
    @ParameterizedTest
    @ValueSource(longs = {512L << 20, 1L << 30, 2L << 30, 32L << 30})
    void leavesPartOfAStorageHeapOutsideAllBudgets(long heapBytes) {
        long cacheBytes = HeapBudget.computeCacheBytes(NodeRole.STORAGE, heapBytes);

        double freeBytes = heapBytes - cacheBytes - 2 * ProcessRuntime.STATEFUL_REQUEST_SHARE * heapBytes;
        assertThat(freeBytes).isGreaterThan(Math.max(200 << 20, 0.14 * heapBytes));
        assertThat(cacheBytes).isGreaterThan(heapBytes / 5);
        assertThat(HeapBudget.computeStorageHeapBytes(cacheBytes)).isCloseTo(heapBytes, within(16L));
    }
}
