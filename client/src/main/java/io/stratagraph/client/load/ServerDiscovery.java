package io.stratagraph.client.load;

import io.stratagraph.client.AdminClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.runtime.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The front servers of one cluster, which it finds again in the background while it is used. Behind a tunnel, an advertised address can lead
 * to another cluster, so each must confirm the cluster id first. Thread-safe.
 */
public final class ServerDiscovery {
    private static final int MAX_CONCURRENT_PROBES = 64;
    private static final Duration REFRESH_PERIOD = Duration.ofSeconds(5);

    private final AdminClient endpoint;
    private final Consumer<String> notices;
    private final Set<NodeAddress> skippedAddresses = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isRefreshing = new AtomicBoolean();
    private volatile long refreshedNanos = System.nanoTime();

    /** The addresses of the last status, also those that are down. */
    private volatile List<NodeAddress> advertisedAddresses;

    private volatile List<AdminClient> servers;

    private ServerDiscovery(AdminClient endpoint, StatusReport status, Consumer<String> notices) {
        this.endpoint = endpoint;
        this.notices = notices;
        this.servers = List.of(endpoint);
        this.advertisedAddresses = listFrontAddresses(status, true);
        addServers(listFrontAddresses(status, false));
    }

    /** Binds all clients to the cluster of {@code endpoint}. {@code notices} receives the reason for each address that is left out, once. */
    public static ServerDiscovery discoverServers(AdminClient endpoint, Consumer<String> notices) {
        AdminClient client = endpoint.bindToCluster();
        StatusReport status = client.call(AdminProtocol.GET_STATUS);
        if (status.featureVersion() < FeatureVersion.OLDEST_SERVED.getNumber()) {
            throw new CommandException(
                    "The cluster at endpoint=%s runs under featureVersion=%d, but this command needs featureVersion=%d. Use the command of the cluster's release, or upgrade the cluster."
                            .formatted(
                                    client.getEndpoint(),
                                    status.featureVersion(),
                                    FeatureVersion.OLDEST_SERVED.getNumber()));
        }
        return new ServerDiscovery(client, status, notices);
    }

    /** Returns the client of the endpoint, and then one of each other server. A server keeps its client. Does not block. */
    public List<AdminClient> getServers() {
        if (System.nanoTime() - refreshedNanos > REFRESH_PERIOD.toNanos() && isRefreshing.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    refreshServers();
                } finally {
                    refreshedNanos = System.nanoTime();
                    isRefreshing.set(false);
                }
            });
        }
        return servers;
    }

    /** If no server responds with a status, those of the last one that were down may have returned. */
    private void refreshServers() {
        Optional<StatusReport> status = servers.stream()
                .map(ServerDiscovery::tryFetchStatus)
                .flatMap(Optional::stream)
                .findFirst();
        if (status.isEmpty()) {
            addServers(advertisedAddresses);
            return;
        }
        advertisedAddresses = listFrontAddresses(status.get(), true);
        servers = servers.stream()
                .filter(server -> server.equals(endpoint) || advertisedAddresses.contains(server.getEndpoint()))
                .toList();
        addServers(listFrontAddresses(status.get(), false));
    }

    private static Optional<StatusReport> tryFetchStatus(AdminClient server) {
        try {
            return Optional.of(server.call(AdminProtocol.GET_STATUS));
        } catch (CommandException | StratagraphException _) {
            return Optional.empty();
        }
    }

    private static List<NodeAddress> listFrontAddresses(StatusReport status, boolean includesDown) {
        return status.nodes().stream()
                .filter(node -> node.role().equals("front")
                        && (includesDown || !node.state().equals("down")))
                .map(node -> NodeAddress.parse(node.address()))
                .distinct()
                .toList();
    }

    private void addServers(List<NodeAddress> addresses) {
        Set<NodeAddress> knownAddresses =
                servers.stream().map(AdminClient::getEndpoint).collect(Collectors.toSet());
        Stream<AdminClient> confirmed = addresses.stream()
                .filter(address -> !knownAddresses.contains(address))
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_PROBES, this::probeServer))
                .flatMap(Optional::stream);
        servers = Stream.concat(servers.stream(), confirmed).toList();
    }

    private Optional<AdminClient> probeServer(NodeAddress address) {
        try {
            return Optional.of(endpoint.withEndpoint(address).bindToCluster());
        } catch (CommandException | StratagraphException exception) {
            if (skippedAddresses.add(address)) {
                notices.accept("Skipping the advertised address=%s: %s".formatted(address, exception.getMessage()));
            }
            return Optional.empty();
        }
    }
}
