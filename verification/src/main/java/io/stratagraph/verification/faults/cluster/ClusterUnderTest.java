package io.stratagraph.verification.faults.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stratagraph.bench.client.Servers;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.cli.options.CredentialOptions;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.server.local.LocalNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** A local cluster, and what an operator or a failure can do to it: commands, signals and changes to its files. */
public final class ClusterUnderTest implements Deployment, AutoCloseable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int HTTP_TIMEOUT_MILLIS = 2000;
    private static final int SPARE_NODE_COUNT = 8;
    private static final int SMALL_NODE_MEBIBYTES = 1000;
    private static final String TLS_CA_OPTION = "--tls-ca=";
    private static final String RESTART_RECORD_PREFIX = "/dev/shm/stratagraph-";
    private static final String BIND_OPTION = "--bind=" + ProxyNetwork.NODE_HOST;

    private final LocalCluster launcher;
    private final @Nullable ProxyNetwork network;
    private final boolean stopsOnClose;
    private final CredentialOptions credentials;

    /** The release that has created the cluster, and runs the commands until {@link #replaceCommands}; null for this build. */
    private volatile @Nullable Path oldLauncher;

    private ClusterUnderTest(ClusterOptions options, @Nullable ProxyNetwork network, boolean stopsOnClose)
            throws IOException {
        this.launcher = LocalCluster.open(options.directory);
        this.network = network;
        this.stopsOnClose = stopsOnClose;
        this.oldLauncher = options.oldLauncher;
        this.credentials = CommandLine.populateCommand(
                new CredentialOptions(),
                ClusterFile.read(options.directory).nodeArguments().stream()
                        .filter(argument -> argument.startsWith(TLS_CA_OPTION))
                        .toArray(String[]::new));
    }

    public static ClusterUnderTest start(ClusterOptions options) throws IOException, InterruptedException {
        boolean isNew = !LocalCluster.exists(options.directory);
        List<String> storedOptions =
                isNew ? List.of() : ClusterFile.read(options.directory).nodeArguments();
        ProxyNetwork network = null;
        if (isNew && !options.isDirect) {
            int nodeCount = options.frontCount + options.storageCount + options.indexCount;
            network = new ProxyNetwork(options.basePort, 2 * (nodeCount + SPARE_NODE_COUNT));
        } else if (storedOptions.contains(BIND_OPTION)) {
            List<LocalNode> nodes = LocalCluster.open(options.directory).getNodes();
            int firstPort = nodes.getFirst().port();
            network = new ProxyNetwork(firstPort, nodes.getLast().adminPort() - firstPort + 2 * SPARE_NODE_COUNT);
        }
        List<String> nodeOptions = new ArrayList<>(options.nodeOptions);
        if (isNew && options.usesTls) {
            nodeOptions.addAll(createTlsOptions(Path.of(options.directory.toAbsolutePath() + ".tls")));
        }
        if (network != null) {
            nodeOptions.add(BIND_OPTION);
        }
        List<String> arguments = new ArrayList<>(List.of("cluster", "start", "--directory=" + options.directory));
        if (isNew) {
            arguments.addAll(List.of(
                    "--front=" + options.frontCount,
                    "--storage=" + options.storageCount,
                    "--index=" + options.indexCount,
                    "--replicas=" + options.replicaCount,
                    "--base-port=" + options.basePort));
        }
        if (options.memoryMebibytes != 0) {
            arguments.add("--memory-mib=" + options.memoryMebibytes);
        }
        nodeOptions.forEach(option -> arguments.add("--node-option=" + option));
        Commands.runRelease(options.oldLauncher, arguments).requireSuccess();
        return new ClusterUnderTest(options, network, isNew || network != null);
    }

    /** All nodes share one self-signed certificate, which is also the authority. */
    private static List<String> createTlsOptions(Path directory) throws IOException, InterruptedException {
        Path certificate = Certificates.createCertificate(directory, "node", "IP:" + LocalNode.HOST);
        return List.of(
                TLS_CA_OPTION + certificate,
                "--tls-certificate=" + certificate,
                "--tls-key=" + directory.resolve("node.key"));
    }

    /** Starts another cluster with one front server and one index node, on ports above those that this one can use. */
    public ClusterUnderTest startEmptyCluster(Path directory, int storageCount)
            throws IOException, InterruptedException {
        ClusterOptions options = new ClusterOptions();
        options.directory = directory;
        options.frontCount = 1;
        options.storageCount = storageCount;
        options.indexCount = 1;
        options.replicaCount = storageCount;
        options.basePort = launcher.getNodes().getLast().adminPort() + 2 * SPARE_NODE_COUNT + 1;
        options.memoryMebibytes = SMALL_NODE_MEBIBYTES * (storageCount + 1L);
        options.isDirect = true;
        options.usesTls = credentials.createSslContext() != null;
        return start(options);
    }

    public boolean runsOldRelease() {
        return oldLauncher != null;
    }

    /** Makes this build run all later commands. */
    public void replaceCommands() {
        oldLauncher = null;
    }

    /** Starts the node with the release of the commands or with this build, and returns when it serves. */
    public void startNode(String name, boolean usesOldRelease) throws IOException, InterruptedException {
        Commands.runRelease(
                        usesOldRelease ? oldLauncher : null,
                        List.of("cluster", "start", "--directory=" + launcher.getDirectory(), "--node=" + name))
                .requireSuccess();
    }

    /** Waits until {@code cluster status} allows each of the nodes to stop, and then sends SIGTERM to all of them. */
    public void stopNodesWhenAllowed(List<String> names, Duration timeout)
            throws IOException, InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (getStatusReport().nodes().stream().anyMatch(node -> names.contains(node.name()) && !node.canStop())) {
            if (System.nanoTime() > deadlineNanos) {
                throw new TimeoutException("nodes=%s cannot stop after timeout=%s".formatted(names, timeout));
            }
        }
        sendSignal("TERM", names);
        for (String name : names) {
            launcher.stopNode(name);
        }
    }

    public LocalCluster getLauncher() {
        return launcher;
    }

    public Optional<ProxyNetwork> findNetwork() {
        return Optional.ofNullable(network);
    }

    /** Blocks the traffic from the senders to the receivers, and unless {@code isOneWay} also back, until it is healed. */
    public void blockTraffic(List<String> senders, List<String> receivers, boolean isOneWay) throws IOException {
        BiPredicate<String, String> isForward =
                (sender, receiver) -> senders.contains(sender) && receivers.contains(receiver);
        findNetwork()
                .orElseThrow(
                        () -> new IllegalStateException("A partition needs a cluster that was started with proxies"))
                .partition(
                        launcher.getNodes(),
                        (sender, receiver) ->
                                isForward.test(sender, receiver) || (!isOneWay && isForward.test(receiver, sender)));
    }

    public List<String> getNames(NodeRole role) {
        return launcher.getNodes(role).stream().map(LocalNode::name).toList();
    }

    public List<String> getAllNames() {
        return launcher.getNodes().stream().map(LocalNode::name).toList();
    }

    public int getReplicaCount() throws IOException {
        JsonNode file = new ObjectMapper()
                .readTree(launcher.getDirectory().resolve("cluster.json").toFile());
        return file.required("shape").required("replica_count").asInt();
    }

    @Override
    public SequencedMap<String, NodeAddress> getFrontAddresses() {
        SequencedMap<String, NodeAddress> addresses = new LinkedHashMap<>();
        launcher.getNodes(NodeRole.FRONT).forEach(node -> addresses.put(node.name(), node.toAddress()));
        return addresses;
    }

    @Override
    public Commands.Result runCommand(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add("--endpoint=" + launcher.findRunningFront(""));
        command.addAll(credentials.toArguments());
        return Commands.runRelease(oldLauncher, command);
    }

    @Override
    public CredentialOptions getCredentials() {
        return credentials;
    }

    /** Returns the answer of {@code cluster status}, which is retried while an election is in progress. */
    public JsonNode getStatus() throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        Commands.Result result;
        do {
            result = runCommand("cluster", "status", "--json");
        } while (result.exitStatus() != 0 && System.nanoTime() < deadlineNanos);
        String output = result.requireSuccess().output();
        return new ObjectMapper().readTree(output.substring(output.indexOf('{')));
    }

    public StatusReport getStatusReport() throws IOException, InterruptedException {
        return Json.MAPPER.treeToValue(getStatus(), StatusReport.class);
    }

    public String findMetadataLeader() throws IOException, InterruptedException {
        return getStatusReport().metadataLeader();
    }

    /** Sends a signal such as STOP or CONT to those of the nodes that have a process. */
    public void sendSignal(String signal, List<String> names) throws IOException, InterruptedException {
        List<String> pids = launcher.getNodes().stream()
                .filter(node ->
                        names.contains(node.name()) && node.findProcess().isPresent())
                .map(node -> Long.toString(node.pid()))
                .toList();
        if (!pids.isEmpty()) {
            Commands.runTool("sh", "-c", "kill -s " + signal + " " + String.join(" ", pids));
        }
    }

    /** Sends SIGKILL to all of the nodes at once, and returns when they have ended. */
    public void killNodes(List<String> names) throws IOException, InterruptedException {
        sendSignal("KILL", names);
        for (String name : names) {
            launcher.killNode(name);
        }
    }

    /** Kills the node and deletes its restart record, which a reboot erases. */
    public void cutPower(String name) throws IOException, InterruptedException {
        List<Path> records = new ArrayList<>();
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(
                Path.of("/proc/%d/fd".formatted(launcher.getNode(name).pid())))) {
            for (Path descriptor : descriptors) {
                try {
                    records.add(Files.readSymbolicLink(descriptor));
                } catch (NoSuchFileException e) {
                    // The node has closed this file since the listing.
                }
            }
        }
        records.removeIf(file -> !file.toString().startsWith(RESTART_RECORD_PREFIX));
        killNodes(List.of(name));
        for (Path record : records) {
            Files.deleteIfExists(record);
        }
    }

    public Servers toServers() {
        return new Servers(
                launcher.getEndpoints(),
                credentials.getUser(),
                credentials.getPassword(),
                credentials.createSslContext());
    }

    public void launchNodes(List<String> names) throws IOException {
        for (String name : names) {
            launcher.launchNode(name);
        }
    }

    public Path getDataDirectory(String name) {
        return Path.of(launcher.getNode(name).dataDirectory());
    }

    public void emptyDisk(String name) throws IOException, InterruptedException {
        Commands.runTool("find", getDataDirectory(name).toString(), "-mindepth", "1", "-delete");
    }

    /** Copies the disk of a running node while it is paused, which gives the state after a crash at that time. */
    public void saveDisk(String name) throws IOException, InterruptedException {
        Commands.runTool("rm", "-rf", getSavedDisk(name));
        sendSignal("STOP", List.of(name));
        try {
            ProcessSignals.waitUntilStopped(launcher.getNode(name).pid());
            Commands.runTool(
                    "cp", "-a", "--sparse=always", getDataDirectory(name).toString(), getSavedDisk(name));
        } finally {
            sendSignal("CONT", List.of(name));
        }
    }

    /** Replaces the disk of a dead node with the copy from {@link #saveDisk}. */
    public void restoreDisk(String name) throws IOException, InterruptedException {
        Commands.runTool("rm", "-rf", getDataDirectory(name).toString());
        Files.move(Path.of(getSavedDisk(name)), getDataDirectory(name));
    }

    /** Waits until every node answers 200 on /health. A node that has exited by itself is an error. */
    public void waitUntilReady(List<String> names) throws InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        for (LocalNode node : launcher.getNodes()) {
            while (names.contains(node.name())
                    && fetchAdminPage(node, "/health").isEmpty()) {
                if (node.findProcess().isEmpty()) {
                    throw new IllegalStateException("node=%s has exited; see its log".formatted(node.name()));
                }
                if (System.nanoTime() > deadlineNanos) {
                    throw new TimeoutException(
                            "node=%s is not ready after timeout=%s".formatted(node.name(), READY_TIMEOUT));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Returns the sum of a metric without labels over those of the nodes that answer. */
    public double sumMetric(String metric, List<String> names) {
        return names.stream()
                .flatMap(name -> fetchAdminPage(launcher.getNode(name), "/metrics")
                        .orElse("")
                        .lines())
                .filter(line -> line.startsWith(metric + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
                .sum();
    }

    /** Returns the page if the node answers with status 200. */
    public static Optional<String> fetchAdminPage(LocalNode node, String path) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    URI.create("http://" + node.toAdminAddress() + path).toURL().openConnection();
            connection.setConnectTimeout(HTTP_TIMEOUT_MILLIS);
            connection.setReadTimeout(HTTP_TIMEOUT_MILLIS);
            try {
                return Optional.of(new String(connection.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    @Override
    public void close() throws IOException, InterruptedException {
        if (stopsOnClose) {
            launcher.close();
        } else {
            sendSignal("CONT", getAllNames());
        }
        findNetwork().ifPresent(ProxyNetwork::close);
    }

    private String getSavedDisk(String name) {
        return getDataDirectory(name) + ".saved";
    }
}
