package io.stratagraph.runtime.net;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.LongAdder;

/** Traffic counters that all RPC endpoints of a process share. They are updated once per frame. */
public final class RpcMetrics {
    final LongAdder sentFrames = new LongAdder();
    final LongAdder sentBytes = new LongAdder();
    final LongAdder receivedMessages = new LongAdder();
    final LongAdder timeouts = new LongAdder();
    final LongAdder rejectedConnections = new LongAdder();

    public RpcMetrics(MeterRegistry registry) {
        register(registry, "sent.frames", "Frames sent to other nodes", sentFrames);
        register(registry, "sent.bytes", "Bytes sent to other nodes", sentBytes);
        register(registry, "received.messages", "Messages received from other nodes", receivedMessages);
        register(registry, "timeouts", "Calls that timed out", timeouts);
        register(registry, "rejected.connections", "Inbound connections that were rejected", rejectedConnections);
    }

    private static void register(MeterRegistry registry, String name, String description, LongAdder counter) {
        FunctionCounter.builder("stratagraph.rpc." + name, counter, LongAdder::sum)
                .description(description)
                .register(registry);
    }
}
