package io.stratagraph.verification.faults.cluster;

import io.stratagraph.cli.options.CredentialOptions;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.util.SequencedMap;

/** A cluster as its clients see it: front servers that take requests and commands. */
public interface Deployment {
    /** Returns the Gremlin endpoints by the names that the history uses. */
    SequencedMap<String, NodeAddress> getFrontAddresses();

    /** Runs a command against a running front server. */
    Commands.Result runCommand(String... arguments) throws IOException, InterruptedException;

    /** Returns the user and the trusted certificates that the front servers require, if any. */
    CredentialOptions getCredentials();
}
