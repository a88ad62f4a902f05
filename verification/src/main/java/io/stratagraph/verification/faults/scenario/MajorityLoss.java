package io.stratagraph.verification.faults.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.client.FrontConnections;
import io.stratagraph.verification.faults.client.LossyAccounts;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import io.stratagraph.verification.faults.history.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Loses the majority of a partition under load, together with writes that only this majority has, and recovers as
 * docs/operations.md says. The next round checks what remains, new requests, and the restore of a backup.
 */
final class MajorityLoss implements Scenario {
    /** What becomes of the majority. */
    enum Mode {
        EMPTY_DISKS,
        OLD_DISKS,
        DECOMMISSION
    }

    private static final int WRITES_PER_PHASE = 600;
    private static final String CONSENT_OPTION = "--accept-data-loss";

    /** Long enough for the nodes to start and, if they wrongly could, to elect a leader. */
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(8);

    private final ClusterUnderTest cluster;
    private final EventLog log;
    private final Random random;
    private final Mode mode;
    private final String keyPrefix;
    private Set<List<String>> emailAssignments = Set.of();

    /** Accounts and edges that every replica had long before the loss, so the recovery must not change them. */
    private List<List<String>> replicatedRows = List.of();

    private MajorityLoss(ClusterUnderTest cluster, EventLog log, Random random, Mode mode) {
        this.cluster = cluster;
        this.log = log;
        this.random = random;
        this.mode = mode;
        this.keyPrefix = "loss" + Long.toHexString(random.nextLong());
    }

    static List<Scenario> createSteps(ClusterUnderTest cluster, EventLog log, Random random, Mode mode) {
        MajorityLoss loss = new MajorityLoss(cluster, log, random, mode);
        return List.of(loss, (_, _) -> loss.checkRemainingData());
    }

    @Override
    public boolean losesData() {
        return true;
    }

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        int minorityCount = cluster.getReplicaCount() / 2;
        if (mode == Mode.DECOMMISSION
                && cluster.getNames(NodeRole.STORAGE).size() <= cluster.getReplicaCount() + minorityCount) {
            new OperatorActions(cluster, log).addStorageNodes();
        }
        List<String> replicas = pickReplicas();
        List<String> minority = replicas.subList(0, minorityCount);
        List<String> majority = replicas.subList(minorityCount, replicas.size());
        log.printEvent("fault %s of majority=%s while minority=%s lags".formatted(mode, majority, minority));
        log.addCount("lost majorities " + mode, 1);
        try (FrontConnections connections = new FrontConnections(cluster)) {
            LossyAccounts replicated = openReplicatedAccounts(connections);
            replicated.writeRandomly(random, WRITES_PER_PHASE);
            replicatedRows = replicated.readState();
            LossyAccounts accounts = new LossyAccounts(connections, keyPrefix);
            accounts.writeRandomly(random, WRITES_PER_PHASE);
            if (mode == Mode.OLD_DISKS) {
                for (String name : majority) {
                    cluster.saveDisk(name);
                }
            }
            accounts.writeRandomly(random, WRITES_PER_PHASE);
            cluster.killNodes(minority);
            log.addCount(
                    "acknowledged writes that the minority lacks", accounts.writeRandomly(random, WRITES_PER_PHASE));
            emailAssignments = accounts.getAssignments();
        }
        cluster.killNodes(majority);
        cluster.launchNodes(minority);
        recoverFromLoss(majority);
        long startNanos = System.nanoTime();
        cluster.waitUntilReady(cluster.getAllNames());
        log.addFigure("seconds until ready after " + mode, EventLog.getSecondsSince(startNanos));
    }

    private LossyAccounts openReplicatedAccounts(FrontConnections connections) {
        return new LossyAccounts(connections, "replicated-" + keyPrefix);
    }

    /** Returns the nodes of the metadata partition or, as often, of a data partition, in random order. */
    private List<String> pickReplicas() throws IOException, InterruptedException {
        JsonNode status = cluster.getStatus();
        JsonNode partitions = status.required("partitions");
        JsonNode partition = random.nextBoolean()
                ? status.required("metadata_partition")
                : partitions.get(random.nextInt(partitions.size()));
        List<String> names = new ArrayList<>(partition
                .required("replicas")
                .valueStream()
                .limit(cluster.getReplicaCount())
                .map(JsonNode::asText)
                .toList());
        Collections.shuffle(names, random);
        return names;
    }

    private void recoverFromLoss(List<String> majority) throws IOException, InterruptedException {
        switch (mode) {
            case EMPTY_DISKS -> {
                for (String name : majority) {
                    cluster.emptyDisk(name);
                }
                cluster.launchNodes(majority);
                acceptDataLoss(List.of("cluster", "recover"));
            }
            case OLD_DISKS -> {
                for (String name : majority) {
                    cluster.restoreDisk(name);
                }
                cluster.launchNodes(majority);
                acceptDataLoss(List.of("cluster", "recover"));
            }
            case DECOMMISSION -> {
                String directoryOption = "--directory=" + cluster.getLauncher().getDirectory();
                acceptDataLoss(Stream.concat(Stream.of("node", "decommission", directoryOption), majority.stream())
                        .toList());
            }
        }
    }

    /** The status must advise the option, and {@code command} must refuse to continue without it. */
    private void acceptDataLoss(List<String> command) throws IOException, InterruptedException {
        Thread.sleep(OUTAGE_DURATION);
        Commands.Result refusal = cluster.runCommand(command.toArray(String[]::new));
        Commands.Result status = cluster.runCommand("cluster", "status");
        log.printEvent(refusal.output());
        if (refusal.exitStatus() != 1
                || !refusal.output().contains(CONSENT_OPTION)
                || !status.output().contains(CONSENT_OPTION)) {
            log.reportViolation(
                    Promise.DURABILITY,
                    "A lost majority does not wait for %s: command=%s, status=%s"
                            .formatted(CONSENT_OPTION, refusal, status));
        }
        String[] arguments =
                Stream.concat(command.stream(), Stream.of(CONSENT_OPTION)).toArray(String[]::new);
        log.printEvent(cluster.runCommand(arguments).requireSuccess().output());
    }

    private void checkRemainingData() throws Exception {
        Path directory = Files.createTempDirectory(cluster.getLauncher().getDirectory(), "restore-");
        String backupDirectory = directory.resolve("backup").toString();
        List<List<String>> expectedRows;
        try (FrontConnections connections = new FrontConnections(cluster)) {
            openReplicatedAccounts(connections).findChanges(replicatedRows).forEach(log::reportViolation);
            LossyAccounts accounts = new LossyAccounts(connections, keyPrefix);
            accounts.findRemovedEmails(emailAssignments).forEach(log::reportViolation);
            accounts.findViolations().forEach(log::reportViolation);
            accounts.writeRandomly(random, WRITES_PER_PHASE);
            accounts.findViolations().forEach(log::reportViolation);
            expectedRows = accounts.readState();
        }
        Commands.Result audit = cluster.runCommand("graph", "verify");
        if (audit.exitStatus() != 0) {
            log.reportViolation(Promise.ATOMICITY, audit.output());
        }
        cluster.runCommand("backup", "create", backupDirectory).requireSuccess();
        try (ClusterUnderTest target = cluster.startEmptyCluster(directory.resolve("cluster"), 1);
                FrontConnections connections = new FrontConnections(target)) {
            log.printEvent(target.runCommand("backup", "restore", backupDirectory)
                    .requireSuccess()
                    .output());
            LossyAccounts restored = new LossyAccounts(connections, keyPrefix);
            restored.findViolations().forEach(log::reportViolation);
            if (expectedRows.isEmpty() || !restored.readState().equals(expectedRows)) {
                log.reportViolation(
                        Promise.DURABILITY,
                        "The restore of backup=%s does not yield the rowCount=%d accounts and edges"
                                .formatted(backupDirectory, expectedRows.size()));
            }
        }
        log.addCount("restored accounts and edges", expectedRows.size());
    }
}
