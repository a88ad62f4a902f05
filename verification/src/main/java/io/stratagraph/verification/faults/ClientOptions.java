package io.stratagraph.verification.faults;

import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.FrontConnections;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Option;

/** The number and rate of the clients whose requests are recorded. */
final class ClientOptions {
    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "At least one per front server is used (default: ${DEFAULT-VALUE}).")
    private int clientCount = 48;

    @Option(names = "--rate", paramLabel = "R", description = "Recorded steps per second (default: ${DEFAULT-VALUE}).")
    private int stepRate = 600;

    Clients startClients(FrontConnections connections, String keyPrefix, Clients.Mix mix, long seed)
            throws InterruptedException, TimeoutException {
        Clients clients = new Clients(connections, keyPrefix);
        clients.createVertices();
        clients.start(mix, Math.max(clientCount, connections.getFrontCount()), stepRate, seed);
        return clients;
    }
}
