package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.verification.simulator.history.Violation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the acknowledged writes of an {@link ExpiryWorkload} require of every later snapshot. Each element has a serial number that
 * is never reused, and a time that never decreases.
 */
public final class ExpiryChecker {
    static final String SERIAL = "serial";
    static final String TIME = "time";
    static final long AFTER_MILLIS = 1000;

    /** The time of an element that must outlast the run. A fast wall clock can pass it. */
    static final long DISTANT_MILLIS = 2_000_100_000_000L;

    /** One snapshot. {@code edges} are the outgoing halves. */
    public record Graph(List<VertexRecord> vertices, List<EdgeRecord> edges, List<EdgeRecord> incomingHalves) {
        public List<Long> listTemporaryElements() {
            Map<Long, Long> times = getTimesBySerial();
            times.values().removeIf(millis -> millis == DISTANT_MILLIS);
            return List.copyOf(times.keySet());
        }

        private Map<Long, Long> getTimesBySerial() {
            Map<Long, Long> times = new TreeMap<>();
            vertices.forEach(vertex -> times.put(getLong(vertex, SERIAL), getLong(vertex, TIME)));
            edges.forEach(edge -> times.put(getLong(edge, SERIAL), getLong(edge, TIME)));
            return times;
        }
    }

    /** An element that must exist until {@code timeMillis} has expired, unless the vertex {@code ownerSerial} may be gone. */
    record Write(long serial, long timeMillis, long ownerSerial) {}

    private final List<Write> acknowledgedWrites = new ArrayList<>();
    private final Set<Long> droppedSerials = new HashSet<>();

    static long getLong(VertexRecord vertex, String key) {
        return (Long) vertex.getValues(key).getFirst().value();
    }

    static long getLong(EdgeRecord edge, String key) {
        return (Long) Objects.requireNonNull(edge.properties().get(key));
    }

    void recordAcknowledgement(List<Write> writes) {
        acknowledgedWrites.addAll(writes);
    }

    /** Called before a client or an operator tries to drop the vertex. */
    void recordDropAttempt(long serial) {
        droppedSerials.add(serial);
    }

    int getAcknowledgedCount() {
        return acknowledgedWrites.size();
    }

    /** Checks a snapshot that was requested after {@code acknowledgedCount} writes, and was read by the true time {@code nowMillis}. */
    void checkSnapshot(Graph graph, int acknowledgedCount, long nowMillis) {
        if (!Set.copyOf(graph.edges).equals(Set.copyOf(graph.incomingHalves))) {
            throw new Violation("P5: a snapshot has one half of an edge: " + graph);
        }
        Map<Long, Long> times = graph.getTimesBySerial();
        long cutoffMillis = nowMillis - AFTER_MILLIS;
        for (Write write : acknowledgedWrites.subList(0, acknowledgedCount)) {
            boolean mayLackOwner = droppedSerials.contains(write.ownerSerial)
                    || (write.ownerSerial != write.serial && times.getOrDefault(write.ownerSerial, 0L) < cutoffMillis);
            if (write.timeMillis >= cutoffMillis && !mayLackOwner && !times.containsKey(write.serial)) {
                throw new Violation(
                        "P1: %s was removed before its expiry, by cutoffMillis=%d".formatted(write, cutoffMillis));
            }
        }
    }
}
