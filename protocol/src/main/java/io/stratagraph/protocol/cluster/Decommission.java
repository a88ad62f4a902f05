package io.stratagraph.protocol.cluster;

/** The operator's decision to take a node out of the cluster. It is final, and the name is never accepted again. */
public record Decommission(String nodeName, State state) {
    /** A decommission only moves to a later state. */
    public enum State {
        /** The node runs, and its replicas are being moved. */
        DRAINING,
        /** The node is gone for good: its votes are waived, and its replicas are being rebuilt. */
        LOST,
        /** The node holds no replica and is no longer a member. */
        REMOVED
    }

    /** Returns the message with which a decommissioned node is refused, and with which it exits. */
    public static String describeRefusal(String nodeName) {
        return "node=%s was decommissioned. To use its machine again, empty its data directory and choose a new name."
                .formatted(nodeName);
    }
}
