package io.stratagraph.front.server.lane;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.model.ClusterId;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What serves the connections of one thread.
 *
 * @param adminOperations by name
 * @param clusterId throws {@code RETRYABLE} until the server has joined a cluster
 * @param healthProblem yields, on any thread, why the server is unhealthy
 */
public record ServerLane(
        EventLoop loop,
        LongSupplier sendIntervalNanos,
        MemoryPool memory,
        RequestDispatcher dispatcher,
        Map<String, AdminOperation> adminOperations,
        Supplier<ClusterId> clusterId,
        Supplier<CompletableFuture<LabelCounts>> labelCounts,
        Supplier<CompletableFuture<Optional<String>>> healthProblem) {}
