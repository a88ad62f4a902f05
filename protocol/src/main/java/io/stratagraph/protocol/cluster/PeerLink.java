package io.stratagraph.protocol.cluster;

/**
 * What a storage node's probes say about another node.
 *
 * @param roundTripMillis of the last probe that succeeded
 * @param failureCount the probes that have failed since then, at about one per second
 */
public record PeerLink(String peerName, long roundTripMillis, int failureCount) {
    public boolean isWorking() {
        return failureCount == 0;
    }
}
