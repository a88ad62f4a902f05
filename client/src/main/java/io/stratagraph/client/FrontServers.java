package io.stratagraph.client;

import io.stratagraph.model.StratagraphException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The front servers of one cluster, for idempotent calls that any of them can serve. Thread-safe. */
public final class FrontServers {
    private final Supplier<List<AdminClient>> servers;

    /** The server that takes the calls of each server that has failed. */
    private final Map<AdminClient, AdminClient> substitutes = new ConcurrentHashMap<>();

    public FrontServers(List<AdminClient> servers) {
        this(() -> servers);
    }

    /** {@code servers} returns the current ones, at least one. */
    public FrontServers(Supplier<List<AdminClient>> servers) {
        this.servers = servers;
    }

    /** Makes one attempt. After a transient failure, the next call with this {@code affinity} goes to another server. */
    public <R> R callServer(int affinity, Function<AdminClient, R> call) {
        List<AdminClient> current = servers.get();
        AdminClient preferred = current.get(affinity % current.size());
        AdminClient server = substitutes.compute(
                preferred,
                (_, substitute) -> substitute != null && current.contains(substitute) ? substitute : preferred);
        try {
            return call.apply(server);
        } catch (StratagraphException e) {
            if (e.getCode().isTransient()) {
                substitutes.replace(preferred, server, current.get((current.indexOf(server) + 1) % current.size()));
            }
            throw e;
        }
    }
}
