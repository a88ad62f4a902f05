package io.stratagraph.client.load;

import io.stratagraph.client.AdminClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Finds the front servers that a load can use. Behind a tunnel, an advertised address can lead to another cluster. */
public final class ServerDiscovery {
    private static final int MAX_CONCURRENT_PROBES = 64;

    private ServerDiscovery() {}

    /**
     * Returns a client of {@code endpoint}, and then one of each other front server that confirms its cluster id. All are
     * bound to that cluster. {@code notices} receives the reason for each address that is left out.
     */
    public static List<AdminClient> discoverServers(AdminClient endpoint, Consumer<String> notices) {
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
        List<AdminClient> candidates = new ArrayList<>();
        for (StatusReport.Node node : status.nodes()) {
            NodeAddress address = NodeAddress.parse(node.address());
            if (node.role().equals("front") && !node.state().equals("down") && !address.equals(client.getEndpoint())) {
                candidates.add(client.withEndpoint(address));
            }
        }
        Stream<AdminClient> confirmed = candidates.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_PROBES, candidate -> probeServer(candidate, notices)))
                .flatMap(Optional::stream);
        return Stream.concat(Stream.of(client), confirmed).toList();
    }

    private static Optional<AdminClient> probeServer(AdminClient candidate, Consumer<String> notices) {
        try {
            return Optional.of(candidate.bindToCluster());
        } catch (CommandException | StratagraphException exception) {
            notices.accept("Skipping the advertised address=%s: %s"
                    .formatted(candidate.getEndpoint(), exception.getMessage()));
            return Optional.empty();
        }
    }
}
