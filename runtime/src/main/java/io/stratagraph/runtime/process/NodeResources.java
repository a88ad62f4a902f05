package io.stratagraph.runtime.process;

import io.stratagraph.runtime.disk.DataDirectory;
import io.stratagraph.runtime.net.RpcTransport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the loops of one node share. */
record NodeResources(RpcTransport transport, @Nullable DataDirectory dataDirectory, List<NettyRuntime> runtimes) {}
