package io.stratagraph.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.Survivors;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Replicas with one-letter names whose messages stay in flight until the test delivers them. A string such as {@code
 * "LAB"} names a set of replicas. Every step checks that a term has one leader and that the committed entries of an epoch agree.
 */
final class ScriptedGroup {
    record Envelope(String sender, String receiver, Message message) {}

    record ReplicaProcess(Replica replica, MemoryLog log) {}

    private record EpochIndex(long epoch, long index) {}

    private final List<String> voters;
    private final Map<String, Replica> replicas = new LinkedHashMap<>();
    private final Map<String, MemoryLog> logs = new HashMap<>();
    private final List<Envelope> inFlight = new ArrayList<>();
    private final Map<Long, Long> leaderIncarnationsByTerm = new HashMap<>();
    private final Map<EpochIndex, LogEntry> committedEntries = new HashMap<>();
    private final Map<String, Duration> clockOffsets = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long lastIncarnation;
    private long epochMillis = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private int deactivationTicks = Integer.MAX_VALUE;

    /** Starts the voters and lets the first one win the first election. */
    ScriptedGroup(String names) {
        this(splitNames(names));
        run(names);
        assertThat(findLeaders(names)).containsExactly(voters.getFirst());
    }

    private ScriptedGroup(List<String> voters) {
        this.voters = voters;
        voters.forEach(name -> restart(name, new MemoryLog()));
    }

    static ScriptedGroup createWithoutLeader(String names) {
        return new ScriptedGroup(splitNames(names));
    }

    void setDeactivationTicks(int ticks) {
        deactivationTicks = ticks;
    }

    long getEpochSeconds() {
        return epochMillis / 1000;
    }

    /** Makes the wall clocks of {@code names} differ from {@link #getEpochSeconds} by {@code offset}. */
    void setClockOffset(String names, Duration offset) {
        splitNames(names).forEach(name -> clockOffsets.put(name, offset));
    }

    /** Restarts every voter with its disk in {@code disks}, which abandons the terms and the entries since. */
    void restoreDisks(Map<String, MemoryLog> disks) {
        dropMessages();
        voters.forEach(name -> restart(name, disks.get(name).copy()));
        committedEntries.clear();
        leaderIncarnationsByTerm.clear();
    }

    ReplicaProcess getProcess(String name) {
        return new ReplicaProcess(replicas.get(name), logs.get(name));
    }

    /** Pauses the node's current process, and lets {@code process} continue in its place. */
    void resumeProcess(ReplicaProcess process) {
        replicas.put(process.replica().getName(), process.replica());
        logs.put(process.replica().getName(), process.log());
    }

    /** Describes {@code names} for a command to the first of them. */
    Survivors describeSurvivors(String names) {
        Map<String, Long> incarnations = new TreeMap<>();
        splitNames(names)
                .forEach(name -> incarnations.put(name, getReplica(name).getIncarnation()));
        return new Survivors(getReplica(names.substring(0, 1)).getTerm(), incarnations);
    }

    Replica getReplica(String name) {
        return replicas.get(name);
    }

    MemoryLog copyDisk(String name) {
        return logs.get(name).copy();
    }

    void restart(String name, MemoryLog disk) {
        logs.put(name, disk);
        replicas.put(name, new Replica(0, name, ++lastIncarnation, voters, 0, disk, new Effects(name)));
    }

    LogPosition propose(String leader) {
        return new LogPosition(
                getReplica(leader).getTerm(), getReplica(leader).getLeader().appendCommand(new byte[1]));
    }

    boolean isCommitted(String name, LogPosition entry) {
        return getReplica(name).getCommitIndex() >= entry.index()
                && logs.get(name).contains(entry.index(), entry.term());
    }

    List<String> findLeaders(String names) {
        return splitNames(names).stream()
                .filter(name -> getReplica(name).getLeader() != null)
                .toList();
    }

    /** Lets ten seconds pass for {@code names}, which reach only each other. The other replicas are paused. */
    void run(String names) {
        for (int tick = 0; tick < 200; tick++) {
            epochMillis += 50;
            splitNames(names).forEach(this::tick);
            deliverAmong(names);
        }
    }

    void tick(String name) {
        getReplica(name).tick(true);
        flushReplicas();
    }

    void deliverAmong(String names) {
        deliver(envelope -> names.contains(envelope.sender()) && names.contains(envelope.receiver()));
    }

    /** Delivers matching messages, and those that they cause, until none is left. */
    void deliver(Predicate<Envelope> filter) {
        for (List<Envelope> batch = take(filter); !batch.isEmpty(); batch = take(filter)) {
            batch.forEach(this::deliverEnvelope);
        }
    }

    void deliverEnvelope(Envelope envelope) {
        getReplica(envelope.receiver()).receive(envelope.sender(), envelope.message());
        flushReplicas();
    }

    /** Removes matching messages from the network. */
    List<Envelope> take(Predicate<Envelope> filter) {
        flushReplicas();
        List<Envelope> taken = inFlight.stream().filter(filter).toList();
        inFlight.removeIf(filter);
        return taken;
    }

    void dropMessages() {
        take(envelope -> true);
    }

    private void flushReplicas() {
        for (String name : replicas.keySet()) {
            Replica replica = getReplica(name);
            MemoryLog log = logs.get(name);
            log.runSyncTasks();
            replica.flush();
            if (replica.getLeader() != null) {
                replica.getLeader().forEachReceiver(replica.getLeader()::sendEntries);
                assertThat(leaderIncarnationsByTerm.computeIfAbsent(
                                replica.getTerm(), term -> replica.getIncarnation()))
                        .as("leader of term %d", replica.getTerm())
                        .isEqualTo(replica.getIncarnation());
            }
            for (long index = 1; index <= replica.getCommitIndex(); index++) {
                LogEntry entry = log.getEntries(index, index, 1).getFirst();
                assertThat(committedEntries.computeIfAbsent(
                                new EpochIndex(
                                        Terms.getEpoch(log.getLastPosition().term()), index),
                                ignored -> entry))
                        .isSameAs(entry);
            }
        }
    }

    private static List<String> splitNames(String names) {
        return names.chars().mapToObj(Character::toString).toList();
    }

    private final class Effects implements ReplicaEffects {
        private final String name;

        Effects(String name) {
            this.name = name;
        }

        @Override
        public void send(String nodeName, Message message) {
            inFlight.add(new Envelope(name, nodeName, message));
        }

        @Override
        public void requestFlush() {}

        @Override
        public void onActivationChanged(long activationIndex) {}

        @Override
        public void sendSnapshot(Leader leader, String nodeName) {
            throw new UnsupportedOperationException("ScriptedGroup has no snapshots");
        }

        @Override
        public void discardState(Runnable onDiscarded) {
            logs.get(name).runAfterSync(onDiscarded);
        }

        @Override
        public int getOverloadTicks(String nodeName) {
            return 0;
        }

        @Override
        public int getDeactivationTicks() {
            return deactivationTicks;
        }

        @Override
        public int getRandomInt(int bound) {
            return random.nextInt(bound);
        }

        @Override
        public long getEpochMillis() {
            return epochMillis + clockOffsets.getOrDefault(name, Duration.ZERO).toMillis();
        }

        @Override
        public boolean mayReuseGroupId() {
            return false;
        }
    }
}
