package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Placement} while it is being edited. */
final class ReplicaSet {
    final int id;

    /** The preferred leader is first, and the node that was added last is last. */
    final List<String> targets;

    final List<String> retiring;

    /** False for a partition without a leader, where a move could not proceed. */
    final boolean isChangeable;

    /** Copies {@code placement}, without its retiring replicas if it {@code isSettled}. */
    ReplicaSet(Placement placement, boolean isSettled, boolean isChangeable) {
        this.id = placement.id();
        this.targets = new ArrayList<>(placement.listTargets());
        this.retiring = new ArrayList<>(isSettled ? List.of() : placement.retiring());
        this.isChangeable = isChangeable;
    }

    boolean isMoving() {
        return !retiring.isEmpty();
    }

    void addTarget(String nodeName) {
        retiring.remove(nodeName);
        targets.add(nodeName);
    }

    void retireTarget(String nodeName) {
        targets.remove(nodeName);
        retiring.add(nodeName);
    }

    String getPreferredLeader() {
        return targets.getFirst();
    }

    void setPreferredLeader(String nodeName) {
        targets.remove(nodeName);
        targets.addFirst(nodeName);
    }

    List<String> listReplicas() {
        return Stream.concat(targets.stream(), retiring.stream()).toList();
    }
}
