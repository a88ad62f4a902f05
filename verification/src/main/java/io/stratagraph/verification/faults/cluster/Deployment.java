package io.stratagraph.verification.faults.cluster;

import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.util.SequencedMap;
import org.apache.tinkerpop.gremlin.driver.Cluster;

/** A cluster as its clients see it: front servers that take requests and commands. */
public interface Deployment {
    /** Returns the Gremlin endpoints by the names that the history uses. */
    SequencedMap<String, NodeAddress> getFrontAddresses();

    /** Runs a command against a running front server. */
    Commands.Result runCommand(String... arguments) throws IOException, InterruptedException;

    /** Adds the credentials, if the front servers need any. */
    default Cluster.Builder configureDriver(Cluster.Builder builder) {
        return builder;
    }
}
