package io.stratagraph.runtime.process;

import io.stratagraph.runtime.disk.DataDirectory;
import io.stratagraph.runtime.net.LoopGroup;
import io.stratagraph.runtime.net.RpcTransport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the loops of one node share. A front server is not stateful, even with a {@code dataDirectory}. */
record NodeResources(
        LoopGroup loops,
        RpcTransport transport,
        @Nullable DataDirectory dataDirectory,
        boolean isStateful,
        List<NettyRuntime> runtimes) {}
