package io.stratagraph.runtime.work;

import java.util.HashMap;
import java.util.Map;

/** The bytes that each large operation needs from each {@link MemoryPool} of a node. Thread-safe. */
final class DemandLedger {
    private final Map<Long, Map<MemoryPool, Long>> demandsByOperation = new HashMap<>();

    /** Returns the operation's demand on {@code pool}, plus its demands beyond {@code ownBytes} on the others. */
    synchronized long addDemand(long operationId, MemoryPool pool, long deltaBytes, long ownBytes) {
        Map<MemoryPool, Long> demands = demandsByOperation.computeIfAbsent(operationId, _ -> new HashMap<>());
        long poolBytes = demands.getOrDefault(pool, 0L) + deltaBytes;
        demands.remove(pool);
        long borrowedBytes = demands.values().stream()
                .mapToLong(byteCount -> Math.max(0, byteCount - ownBytes))
                .sum();
        if (poolBytes > 0) {
            demands.put(pool, poolBytes);
        } else if (demands.isEmpty()) {
            demandsByOperation.remove(operationId);
        }
        return poolBytes + borrowedBytes;
    }
}
