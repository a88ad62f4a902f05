package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNetwork;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping faults from a random subset of all kinds.
 *
 * <p>Most faults wait for the next message of a random RPC method and strike its sender or receiver within the next
 * moments. Rare protocol steps are then hit as often as frequent ones, and leaders more often than followers.
 */
public final class FaultInjector implements SimulatedNetwork.Interceptor {
    private static final long MAX_TRIGGER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long MAX_STRIKE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final List<Integer> MAX_DURATION_MILLIS = List.of(5, 100, 1000, 1000, 2000, 4000);

    private static final int MIN_KIND_COUNT = 3;

    private record Trigger(int methodId, boolean isRequest) {}

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final DiskFaults diskFaults;
    private final MembershipFaults membershipFaults;
    private final List<Map.Entry<String, Fault>> faults = new ArrayList<>();
    private final BitSet seenMethodIds = new BitSet();
    private final List<Trigger> triggers = new ArrayList<>();
    private final List<Runnable> repairs = new ArrayList<>();
    private final Cancellable interception;
    private boolean isStopped;
    private int faultCount;

    /** Unless {@code mayLoseReplicas}, no fault destroys the data of a storage node. */
    public FaultInjector(SimulatedCluster cluster, boolean mayLoseReplicas, Consumer<String> log) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.log = log;
        LossBudget budget = new LossBudget(
                cluster, mayLoseReplicas ? cluster.getLayout().shape().replicaCount() / 2 : 0);
        this.diskFaults = new DiskFaults(cluster, random, budget);
        this.membershipFaults = new MembershipFaults(cluster, budget);
        this.interception = simulation.getNetwork().addInterceptor(this);
        Map<String, Fault> all = new TreeMap<>(diskFaults.getFaults());
        all.putAll(new ProcessFaults(cluster, random).getFaults());
        all.put("second process", SecondProcess.createFault(cluster, budget));
        all.putAll(new NetworkFaults(cluster, random).getFaults());
        if (random.nextBoolean()) {
            all.putAll(membershipFaults.getFaults());
        }
        faults.addAll(all.entrySet());
        Collections.shuffle(faults, random);
        faults.subList(random.nextInt(MIN_KIND_COUNT, faults.size() + 1), faults.size())
                .clear();
        // The others may all refuse a victim.
        faults.add(Map.entry("kill", Objects.requireNonNull(all.get("kill"))));
    }

    /** Schedules {@code count} faults and a few disk images at random times within {@code period}. */
    public void scheduleFaults(int count, Duration period) {
        diskFaults.captureDisks();
        for (int index = 0; index < count; index++) {
            simulation.schedule(random.nextLong(period.toNanos() - 2 * MAX_TRIGGER_WAIT_NANOS), this::armTrigger);
        }
        for (int index = 0; index < 2; index++) {
            simulation.schedule(random.nextLong(period.toNanos()), diskFaults::captureDisks);
        }
    }

    /** Ends every fault and injects no more. */
    public void stop() {
        isStopped = true;
        interception.cancel();
        List.copyOf(repairs).forEach(Runnable::run);
    }

    /** Returns the nodes whose decommission has not finished. */
    public List<ClusterNode> getLeavingNodes() {
        return membershipFaults.getLeavingNodes();
    }

    public int getFaultCount() {
        return faultCount;
    }

    @Override
    public boolean intercept(SimulatedMessage message) {
        seenMethodIds.set(message.getMethod().id());
        if (!triggers.isEmpty()
                && triggers.remove(new Trigger(message.getMethod().id(), message.isRequest()))) {
            injectFaultAt(message);
        }
        return false;
    }

    /** Injects a fault at the sender or the receiver of {@code message} within the next moments, unless the injector is stopped. */
    public void injectFaultAt(SimulatedMessage message) {
        ClusterNode victim =
                cluster.getNode((random.nextBoolean() ? message.getSource() : message.getTarget()).getName());
        simulation.schedule(
                random.nextBoolean() ? 0 : random.nextLong(MAX_STRIKE_DELAY_NANOS), () -> injectFault(victim));
    }

    private void armTrigger() {
        int[] methodIds = seenMethodIds.stream().toArray();
        Trigger trigger = new Trigger(
                methodIds.length == 0 ? 0 : methodIds[random.nextInt(methodIds.length)], random.nextBoolean());
        triggers.add(trigger);
        simulation.schedule(random.nextLong(MAX_TRIGGER_WAIT_NANOS), () -> {
            if (triggers.remove(trigger)) {
                injectFault(drawFrom(random.nextBoolean() ? cluster.getNodes() : cluster.getNodes(NodeRole.STORAGE)));
            }
        });
    }

    private void injectFault(ClusterNode victim) {
        while (!isStopped) {
            Map.Entry<String, Fault> fault = drawFrom(faults);
            Runnable repair = fault.getValue().inject(victim);
            if (repair != null) {
                faultCount++;
                scheduleRepair(fault.getKey() + " at " + victim, repair);
                return;
            }
        }
    }

    private void scheduleRepair(String description, Runnable repair) {
        log.accept("start of " + description);
        Runnable repairOnce = new Runnable() {
            @Override
            public void run() {
                if (repairs.remove(this)) {
                    log.accept("end of " + description);
                    repair.run();
                }
            }
        };
        repairs.add(repairOnce);
        simulation.schedule(random.nextLong(TimeUnit.MILLISECONDS.toNanos(drawFrom(MAX_DURATION_MILLIS))), repairOnce);
    }

    private <T> T drawFrom(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
