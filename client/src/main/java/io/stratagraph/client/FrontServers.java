package io.stratagraph.client;

import io.stratagraph.model.StratagraphException;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The front servers of one cluster, for idempotent calls that any of them can serve. Thread-safe. */
public final class FrontServers {
    private final List<AdminClient> servers;

    /** Element {@code i} is the server that takes the calls of server {@code i}. It changes when a call fails. */
    private final AtomicIntegerArray substitutes;

    public FrontServers(List<AdminClient> servers) {
        this.servers = servers;
        this.substitutes =
                new AtomicIntegerArray(IntStream.range(0, servers.size()).toArray());
    }

    /** Makes one attempt. After a transient failure, the next call with this {@code affinity} goes to another server. */
    public <R> R callServer(int affinity, Function<AdminClient, R> call) {
        int preferredIndex = affinity % servers.size();
        int serverIndex = substitutes.get(preferredIndex);
        try {
            return call.apply(servers.get(serverIndex));
        } catch (StratagraphException e) {
            if (e.getCode().isTransient()) {
                substitutes.compareAndSet(preferredIndex, serverIndex, (serverIndex + 1) % servers.size());
            }
            throw e;
        }
    }
}
