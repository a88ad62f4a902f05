package io.stratagraph.protocol.cluster;

/**
 * What one node's probes say about another node.
 *
 * @param roundTripMillis the second longest of the last eight probes that succeeded
 * @param failureCount for about how many seconds the probes have failed since the last of them
 */
public record PeerLink(String peerName, long roundTripMillis, int failureCount) {
    public boolean isWorking() {
        return failureCount == 0;
    }
}
