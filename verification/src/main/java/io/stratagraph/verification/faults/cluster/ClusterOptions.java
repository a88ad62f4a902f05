package io.stratagraph.verification.faults.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that the fault runner starts or uses. */
public final class ClusterOptions {
    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "A local cluster's directory. An existing cluster keeps its shape and data, and keeps running"
                    + " (default: a new temporary directory).")
    Path directory = Path.of(
            System.getProperty("java.io.tmpdir"),
            "stratagraph-faults-" + ProcessHandle.current().pid());

    @Option(names = "--front", paramLabel = "N", description = "At least 2 (default: ${DEFAULT-VALUE}).")
    int frontCount = 3;

    @Option(names = "--storage", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int storageCount = 5;

    @Option(names = "--index", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int indexCount = 4;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "3 or 5; with 5, two nodes fail or lose their disks at once (default: ${DEFAULT-VALUE}).")
    int replicaCount = 3;

    @Option(names = "--base-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
    int basePort = 8182;

    @Option(names = "--memory-mib", paramLabel = "MIB", description = "As for `cluster start`.")
    long memoryMebibytes;

    @Option(names = "--node-option", paramLabel = "OPTION", description = "As for `cluster start`.")
    List<String> nodeOptions = new ArrayList<>();

    @Option(
            names = "--no-proxies",
            description = "Connect the nodes of a new cluster directly: no network partitions, but true latencies.")
    boolean isDirect;

    @Option(
            names = "--tls",
            description = "Give a new cluster a certificate, for clients and between the nodes. Needs `openssl`.")
    boolean usesTls;

    @Option(
            names = "--upgrade-from",
            paramLabel = "LAUNCHER",
            description =
                    "The bin/stratagraph of an earlier release, which then creates the cluster. The first round backs it"
                            + " up and upgrades it during writes: from 0.3.0 node by node, with a rollback.")
    @Nullable
    Path oldLauncher;
}
