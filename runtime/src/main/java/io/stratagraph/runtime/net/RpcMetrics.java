package io.stratagraph.runtime.net;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.runtime.RpcMethod;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Traffic counters that all RPC endpoints of a process share. */
public final class RpcMetrics {
    final LongAdder sentFrames = new LongAdder();
    final LongAdder sentBytes = new LongAdder();
    final LongAdder receivedMessages = new LongAdder();
    final LongAdder timeouts = new LongAdder();
    final LongAdder rejectedConnections = new LongAdder();

    private final MeterRegistry registry;

    /** A relay gives all methods one name. */
    private final Map<String, LongAdder> messageBytesByName = new HashMap<>();

    /** By method id; null until the method's first message. */
    private final AtomicReferenceArray<@Nullable LongAdder> messageBytes =
            new AtomicReferenceArray<>(RpcMethod.MAX_ID + 1);

    public RpcMetrics(MeterRegistry registry) {
        this.registry = registry;
        register(registry, "sent.frames", "Frames sent to other nodes", sentFrames);
        register(registry, "sent.bytes", "Bytes sent to other nodes", sentBytes);
        register(registry, "received.messages", "Messages received from other nodes", receivedMessages);
        register(registry, "timeouts", "Calls that timed out", timeouts);
        register(registry, "rejected.connections", "Inbound connections that were rejected", rejectedConnections);
    }

    /** Counts a request or a response of {@code method}. */
    void recordMessage(RpcMethod<?, ?> method, int byteCount) {
        LongAdder counter = messageBytes.get(method.id());
        (counter != null ? counter : registerMethod(method)).add(byteCount);
    }

    private synchronized LongAdder registerMethod(RpcMethod<?, ?> method) {
        LongAdder counter = messageBytesByName.computeIfAbsent(method.name(), _ -> new LongAdder());
        FunctionCounter.builder("stratagraph.rpc.message.bytes", counter, LongAdder::sum)
                .tag("method", method.name())
                .description("Bytes of the requests and responses sent to other nodes, by method")
                .register(registry);
        messageBytes.set(method.id(), counter);
        return counter;
    }

    private static void register(MeterRegistry registry, String name, String description, LongAdder counter) {
        FunctionCounter.builder("stratagraph.rpc." + name, counter, LongAdder::sum)
                .description(description)
                .register(registry);
    }
}
