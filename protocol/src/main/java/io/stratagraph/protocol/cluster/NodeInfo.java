package io.stratagraph.protocol.cluster;

import io.stratagraph.runtime.NodeAddress;

/**
 * A member of the cluster.
 *
 * @param name identifies the node for its whole life, across restarts and disks
 * @param address the RPC address, or the Gremlin address of a front server, which accepts no RPC
 * @param adminAddress where {@code /health} and {@code /metrics} are served
 * @param zone the failure domain; empty when the operator names none
 */
public record NodeInfo(String name, NodeRole role, NodeAddress address, NodeAddress adminAddress, String zone) {}
