package io.stratagraph.front.server;

import io.stratagraph.runtime.net.NettyLoop;
import java.util.Map;

/**
 * What serves the connections of one thread.
 *
 * @param adminOperations by name
 */
public record ServerLane(NettyLoop loop, RequestDispatcher dispatcher, Map<String, AdminOperation> adminOperations) {}
