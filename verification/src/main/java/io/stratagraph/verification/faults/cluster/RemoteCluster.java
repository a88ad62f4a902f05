package io.stratagraph.verification.faults.cluster;

import io.stratagraph.cli.options.CredentialOptions;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A cluster on other machines, which the runner reaches only through its front servers. */
public final class RemoteCluster implements Deployment {
    @Option(
            names = "--endpoints",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The front servers. Commands go to the first.")
    private List<NodeAddress> endpoints = new ArrayList<>();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Override
    public SequencedMap<String, NodeAddress> getFrontAddresses() {
        SequencedMap<String, NodeAddress> addresses = new LinkedHashMap<>();
        endpoints.forEach(endpoint -> addresses.put(endpoint.toString(), endpoint));
        return addresses;
    }

    @Override
    public Commands.Result runCommand(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add("--endpoint=" + endpoints.getFirst());
        command.addAll(credentials.toArguments());
        return Commands.runStratagraph(command.toArray(String[]::new));
    }

    @Override
    public CredentialOptions getCredentials() {
        return credentials;
    }
}
