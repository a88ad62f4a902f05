package io.stratagraph.runtime.process;

import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.disk.DiskContext;
import io.stratagraph.runtime.net.LoopGroup;
import io.stratagraph.runtime.net.NettyLoop;
import io.stratagraph.runtime.net.NettyRpc;
import io.stratagraph.runtime.net.RpcTransport;
import io.stratagraph.runtime.work.MemoryPool;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real {@link NodeRuntime}: one loop with its RPC endpoint and, optionally, a data directory. */
public final class NettyRuntime implements NodeRuntime, DiskContext {
    private static final Logger LOG = LoggerFactory.getLogger(NettyRuntime.class);
    private static final byte[] HEAP_EXHAUSTED_MESSAGE =
            "Exiting: OutOfMemoryError on an event loop\n".getBytes(StandardCharsets.UTF_8);

    private final ProcessRuntime process;
    private final String name;
    private final NettyLoop loop;
    private final NettyRpc rpc;
    private final MemoryPool memoryPool;
    private final NodeResources node;
    private final @Nullable Disk disk;

    NettyRuntime(ProcessRuntime process, String name, NodeResources node, MemoryPool memoryPool) {
        this.process = process;
        this.name = name;
        this.node = node;
        this.disk = node.dataDirectory() == null ? null : process.openDisk(node.dataDirectory(), this);
        this.memoryPool = memoryPool;
        this.loop = node.loops().addLoop(name, this::handleUncaught);
        this.rpc = node.transport().addEndpoint(loop, memoryPool);
    }

    /**
     * Accepts RPC connections on {@code address} and returns the bound address, which differs only for port 0. Blocks,
     * so it must not be called on the loop.
     */
    public NodeAddress listen(NodeAddress address) {
        return listen(address, 0);
    }

    /** Like the other overload, with threads for the accepted sockets; see {@link RpcTransport#listen}. */
    public NodeAddress listen(NodeAddress address, int ioThreadCount) {
        return node.transport()
                .listen(
                        address,
                        IntStream.range(0, ioThreadCount)
                                .mapToObj(index -> node.loops().createSeparateLoop("io-" + index, this::handleUncaught))
                                .toList());
    }

    /** Runs {@code task} on the loop and waits for its result. For start-up and shutdown, from another thread. */
    public <T> T callAndWait(Supplier<T> task) {
        try {
            return CompletableFuture.supplyAsync(task, loop).join();
        } catch (RuntimeException e) {
            throw Futures.unwrap(e) instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public NettyLoop getLoop() {
        return loop;
    }

    @Override
    public List<NettyRuntime> getLoopRuntimes() {
        return node.runtimes();
    }

    @Override
    public MemoryPool getMemoryPool() {
        return memoryPool;
    }

    @Override
    public NettyRpc getRpc() {
        return rpc;
    }

    /** See {@link LoopGroup#startSharingThreads}. A stateful node has already called it. */
    public void startSharingThreads(int pinnedLoopCount) {
        node.loops().startSharingThreads(pinnedLoopCount);
    }

    public boolean hasDataDirectory() {
        return disk != null;
    }

    @Override
    public Disk getDisk() {
        return requireStateful(disk);
    }

    @Override
    public KeyValueStore openStore(String storeName, int prefixLength) {
        return requireStateful(node.dataDirectory())
                .openStore(storeName, prefixLength, process.getRocksEnvironment(), this);
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public MeterRegistry getMeterRegistry() {
        return process.getMeterRegistry();
    }

    @Override
    public <T> CompletableFuture<T> runBlocking(Callable<T> work) {
        return loop.runOn(process.getDiskExecutor(), work);
    }

    @Override
    public void failNode(String message, @Nullable Throwable cause) {
        process.fail(message, cause);
    }

    @Override
    public boolean isStateful() {
        return node.isStateful();
    }

    /** An aborted task may have left replicated state half-changed, so a stateful node must not go on. */
    private void handleUncaught(Throwable error) {
        if (node.isStateful() || error instanceof OutOfMemoryError) {
            try {
                failNode("Unexpected %s on the event loop of %s; restart the node".formatted(error, name), error);
            } catch (OutOfMemoryError e) {
                // An orderly exit needs memory too, so the process would hang.
                System.err.writeBytes(HEAP_EXHAUSTED_MESSAGE);
                Runtime.getRuntime().halt(1);
            }
        } else {
            LOG.error("Unexpected exception on the event loop of {}", name, error);
        }
    }

    private <T> T requireStateful(@Nullable T resource) {
        if (resource == null) {
            throw new IllegalStateException("Runtime %s has no data directory".formatted(name));
        }
        return resource;
    }
}
