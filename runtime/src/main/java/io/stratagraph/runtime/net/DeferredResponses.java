package io.stratagraph.runtime.net;

import io.stratagraph.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The responses that wait for a task in their work class. No request is charged for them yet, so above a total size the oldest are
 * delivered at once. The responses of one call stay in order.
 */
final class DeferredResponses {
    private static final long MAX_BYTES = 8 << 20;

    private final EventLoop loop;

    /** Oldest first. The first is pending; a later one may have been delivered, since the classes overtake each other. */
    private final Queue<Delivery> deliveries = new ArrayDeque<>();

    private long byteCount;

    DeferredResponses(EventLoop loop) {
        this.loop = loop;
    }

    void addResponse(OutboundCall<?> call, Envelopes.Response response) {
        Delivery delivery = new Delivery(call, response);
        deliveries.add(delivery);
        byteCount += response.payload().getRemaining();
        loop.execute(call.header.workClass(), delivery);
        while (byteCount > MAX_BYTES) {
            deliveries.element().run();
        }
    }

    private final class Delivery implements Runnable {
        /** Null once it is delivered, since the task may stay queued. */
        private @Nullable OutboundCall<?> call;

        private Envelopes.@Nullable Response response;

        Delivery(OutboundCall<?> call, Envelopes.Response response) {
            this.call = call;
            this.response = response;
        }

        @Override
        public void run() {
            OutboundCall<?> receiver = call;
            Envelopes.Response delivered = response;
            call = null;
            response = null;
            if (receiver != null && delivered != null) {
                while (!deliveries.isEmpty() && deliveries.element().call == null) {
                    deliveries.remove();
                }
                byteCount -= delivered.payload().getRemaining();
                receiver.acceptResponse(delivered);
            }
        }
    }
}
