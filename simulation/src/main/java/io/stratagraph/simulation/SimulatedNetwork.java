package io.stratagraph.simulation;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The links between nodes. A blocked link drops messages silently, in one direction. */
public final class SimulatedNetwork {
    /** Sees each message as it leaves its node, for tracing and for directed scenarios. */
    @FunctionalInterface
    public interface Interceptor {
        /** Returns true to take {@code message} off the network; {@link SimulatedMessage#deliver} delivers it later. */
        boolean intercept(SimulatedMessage message);
    }

    private record Link(SimulatedNode source, SimulatedNode target) {}

    private record Route(SimulatedNode source, NodeAddress address) {}

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Map<NodeAddress, SimulatedNode> nodes = new LinkedHashMap<>();

    /** Like {@code routes}, hashed by identity and therefore never iterated. */
    private final Set<Link> blockedLinks = new HashSet<>();

    private final Map<Route, SimulatedNode> routes = new HashMap<>();
    private final List<Interceptor> interceptors = new CopyOnWriteArrayList<>();

    private NetworkConditions conditions = NetworkConditions.RELIABLE;

    SimulatedNetwork(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    /** Drops what {@code source} sends to {@code target}. */
    public void block(SimulatedNode source, SimulatedNode target) {
        blockedLinks.add(new Link(source, target));
    }

    public void unblock(SimulatedNode source, SimulatedNode target) {
        blockedLinks.remove(new Link(source, target));
    }

    /** Blocks both directions between the two sides. */
    public void partition(Collection<SimulatedNode> side, Collection<SimulatedNode> otherSide) {
        for (SimulatedNode node : side) {
            for (SimulatedNode other : otherSide) {
                block(node, other);
                block(other, node);
            }
        }
    }

    /** Blocks both directions between {@code node} and every other node. */
    public void isolate(SimulatedNode node) {
        partition(List.of(node), nodes.values());
        unblock(node, node);
    }

    /** Makes the new connections of {@code sources} to the address of {@code target} reach that machine. */
    public void routeAddress(Collection<SimulatedNode> sources, SimulatedNode target) {
        sources.forEach(source -> routes.put(new Route(source, target.getAddress()), target));
    }

    /** Unblocks every link. Conditions and interceptors stay. */
    public void heal() {
        blockedLinks.clear();
    }

    /** Adds {@code interceptor} until the returned handle is cancelled. */
    public Cancellable addInterceptor(Interceptor interceptor) {
        interceptors.add(interceptor);
        return () -> interceptors.remove(interceptor);
    }

    void addNode(SimulatedNode node) {
        if (nodes.putIfAbsent(node.getAddress(), node) != null) {
            throw new IllegalArgumentException("Duplicate node name=" + node.getName());
        }
    }

    @Nullable
    SimulatedNode findNode(SimulatedNode source, NodeAddress address) {
        return routes.getOrDefault(new Route(source, address), nodes.get(address));
    }

    /** Sends one frame. Its messages arrive together and after {@code previousArrivalNanos}; returns their arrival time. */
    long transmit(List<SimulatedMessage> frame, long previousArrivalNanos) {
        long delayNanos = Math.max(drawLatencyNanos(), previousArrivalNanos - scheduler.getNanos());
        List<SimulatedMessage> inOrder = new ArrayList<>(frame.size());
        for (SimulatedMessage message : frame) {
            scheduler.addToDigest(message.hashPayload());
            if (isIntercepted(message)) {
                continue;
            }
            if (isBlocked(message.getSource(), message.getTarget()) || drawEvent(conditions.dropProbability())) {
                message.reportLoss();
                continue;
            }
            if (drawEvent(conditions.duplicateProbability())) {
                deliverLate(message, delayNanos);
            }
            if (drawEvent(conditions.reorderProbability())) {
                deliverLate(message, delayNanos);
            } else {
                inOrder.add(message);
            }
        }
        scheduler.schedule(delayNanos, null, false, () -> inOrder.forEach(SimulatedMessage::deliver));
        return scheduler.getNanos() + delayNanos;
    }

    /** Sends a connection reset, which only a blocked link loses. */
    void transmitReset(SimulatedNode source, SimulatedNode target, Runnable delivery) {
        if (!isBlocked(source, target)) {
            scheduler.schedule(drawLatencyNanos(), null, false, delivery);
        }
    }

    private boolean isIntercepted(SimulatedMessage message) {
        for (Interceptor interceptor : interceptors) {
            if (interceptor.intercept(message)) {
                return true;
            }
        }
        return false;
    }

    private boolean isBlocked(SimulatedNode source, SimulatedNode target) {
        return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(source, target));
    }

    private void deliverLate(SimulatedMessage message, long delayNanos) {
        long extraNanos = random.nextLong(conditions.maxReorderDelay().toNanos() + 1);
        scheduler.schedule(delayNanos + extraNanos, null, false, message::deliver);
    }

    private boolean drawEvent(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private long drawLatencyNanos() {
        return random.nextLong(
                conditions.minLatency().toNanos(), conditions.maxLatency().toNanos() + 1);
    }
}
