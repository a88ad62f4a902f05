package io.stratagraph.front;

import io.micrometer.core.instrument.Gauge;
import io.stratagraph.front.admin.schema.IndexUpgrader;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.server.GremlinServer;
import io.stratagraph.front.server.ServerOptions;
import io.stratagraph.front.server.lane.RequestDispatcher;
import io.stratagraph.front.server.lane.ServerLane;
import io.stratagraph.protocol.admin.AdminMethod;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.DecommissionedNodesFile;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PeerMonitor;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.net.NettyLoop;
import io.stratagraph.runtime.process.NettyRuntime;
import io.stratagraph.transaction.SearchRefreshPolicy;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.cache.FrontCache;
import io.stratagraph.transaction.expiry.ExpiryOptions;
import io.stratagraph.transaction.expiry.ExpirySweeper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A front server: one independent lane per runtime, behind one Gremlin port. Lanes share no state but the cache, so a request runs
 * on the thread that read it. Construct, start and close it off the lanes' loops.
 */
public final class FrontServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FrontServer.class);

    /** The port stays closed during the warm-up, unless the cluster is not found in this time: operator commands need it then. */
    private static final long JOIN_TIMEOUT_SECONDS = 2;

    private static final long PEER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long DRAIN_SECONDS = 5;

    /** Lets commits end, and the errors of cancelled requests reach their clients. */
    private static final long CANCELLATION_MILLIS = 500;

    private record Lane(
            NettyRuntime runtime,
            ClusterView view,
            ServerLane serverLane,
            IndexUpgrader upgrader,
            ExpirySweeper sweeper) {}

    private final @Nullable FrontCache cache;
    private final List<Lane> lanes;
    private final GremlinServer server;
    private final StorageMonitor storageMonitor;
    private final PeerMonitor peerMonitor;
    private volatile boolean listening;
    private volatile boolean isWarm;
    private volatile List<String> startProblems = List.of();
    /** Whether the server takes clients before it is warm, because no other one is ready. */
    private volatile boolean isNeeded;

    private volatile boolean isStopping;

    /** Confined to the first lane's loop. */
    private String loggedHealth = "";

    /** Throws if {@code options} would expose the server, or name a file that cannot be read. */
    public FrontServer(List<NettyRuntime> runtimes, NodeConfig config, ServerOptions options) throws IOException {
        this(runtimes, config, options, null);
    }

    /** Like the other overload, with a {@code cache} for all lanes, which the server closes. */
    public FrontServer(
            List<NettyRuntime> runtimes, NodeConfig config, ServerOptions options, @Nullable FrontCache cache)
            throws IOException {
        this.cache = cache;
        this.lanes = runtimes.stream()
                .map(runtime -> runtime.callAndWait(
                        () -> createLane(runtime, runtime.equals(runtimes.getFirst()), config, options)))
                .toList();
        this.storageMonitor = runtimes.getFirst()
                .callAndWait(() -> new StorageMonitor(
                        runtimes.getFirst().getLoop(), lanes.getFirst().view()));
        this.peerMonitor = runtimes.getFirst()
                .callAndWait(() ->
                        new PeerMonitor(runtimes.getFirst(), lanes.getFirst().view()));
        this.server =
                new GremlinServer(options, lanes.stream().map(Lane::serverLane).toList());
        // This reads a counter of each lane without synchronization, so it may lag.
        Gauge.builder(
                        "stratagraph.front.memory.reserved.bytes",
                        () -> runtimes.stream()
                                .mapToLong(runtime -> runtime.getMemoryPool().getReservedBytes())
                                .sum())
                .description("Memory that requests, open transactions and unread output hold")
                .register(runtimes.getFirst().getMeterRegistry());
        Gauge.builder("stratagraph.front.connections", server, GremlinServer::getConnectionCount)
                .description("Open client connections")
                .register(runtimes.getFirst().getMeterRegistry());
    }

    private Lane createLane(NettyRuntime runtime, boolean isFirst, NodeConfig config, ServerOptions options) {
        ClusterView view = new ClusterView(runtime, config);
        if (runtime.hasDataDirectory()) {
            DecommissionedNodesFile file = DecommissionedNodesFile.loadInto(runtime, view);
            if (isFirst) {
                file.startRecording();
            }
        }
        TransactionManager transactions = new TransactionManager(
                runtime, view, options.forwardsIntents(), options.readPolicy(), SearchRefreshPolicy.LARGE_CLUSTERS);
        if (cache != null) {
            transactions.setCache(cache.createReader(runtime.getLoop(), view));
        }
        Map<String, AdminOperation> operations = AdminOperations.create(runtime, view, transactions).stream()
                .collect(Collectors.toMap(AdminOperation::name, operation -> operation));
        RequestDispatcher dispatcher =
                new RequestDispatcher(runtime, transactions, options.defaultTimeout(), options.slowQueryThreshold());
        return new Lane(
                runtime,
                view,
                new ServerLane(
                        runtime.getLoop(),
                        runtime.getRpc()::getSendIntervalNanos,
                        runtime.getMemoryPool(),
                        dispatcher,
                        operations,
                        () -> AdminOperations.getClusterId(view),
                        () -> LabelCounts.fetchTotals(
                                view,
                                runtime.getLoop().getNanos()
                                        + options.defaultTimeout().toNanos()),
                        this::fetchHealthProblem),
                new IndexUpgrader(runtime, view, transactions),
                new ExpirySweeper(runtime, view, transactions, ExpiryOptions.DEFAULT));
    }

    /** Joins the cluster, waits for {@code warmUp} while another front server is ready, and opens the Gremlin port. */
    public void start(CompletableFuture<?> warmUp) throws IOException {
        Lane reportingLane = lanes.getFirst();
        CompletableFuture<Boolean> joined = new CompletableFuture<>();
        reportingLane
                .runtime()
                .getLoop()
                .execute(() -> reportingLane.view().addListener(map -> {
                    joined.complete(true);
                    lanes.stream()
                            .skip(1)
                            .forEach(lane -> lane.runtime()
                                    .getLoop()
                                    .execute(() -> lane.view().followMap(map)));
                }));
        reportingLane
                .runtime()
                .getLoop()
                .execute(() -> reportingLane
                        .view()
                        .start(() -> new NodeStatus(
                                isReady() && isWarm,
                                List.of(),
                                0,
                                startProblems,
                                0,
                                0,
                                peerMonitor.getFailingLinks())));
        reportingLane.runtime().getLoop().execute(reportingLane.upgrader()::start);
        reportingLane.runtime().getLoop().execute(reportingLane.sweeper()::start);
        NettyLoop loop = reportingLane.runtime().getLoop();
        loop.execute(() -> loop.scheduleRepeating(StorageMonitor.CHECK_INTERVAL_NANOS, this::checkHealth));
        lanes.stream().skip(1).forEach(lane -> lane.runtime().getLoop().execute(lane.view()::start));
        CompletableFuture<Void> warmedUp = warmUp.thenRun(() -> isWarm = true);
        CompletableFuture<Void> needed = new CompletableFuture<>();
        joined.thenRunAsync(() -> pollOtherFronts(needed), loop);
        if (joined.copy()
                .completeOnTimeout(false, JOIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join()) {
            CompletableFuture.anyOf(warmedUp, needed).join();
        }
        server.start();
        listening = true;
    }

    /** Tells admission control that a complete warm-up has compiled the request paths. Thread-safe. */
    public void recordWarmUp() {
        lanes.forEach(lane -> lane.serverLane().dispatcher().recordWarmUp());
    }

    /** Sets sentences about the start of the process for {@code cluster status}. Thread-safe. */
    public void setStartProblems(List<String> startProblems) {
        this.startProblems = startProblems;
    }

    /** Completes {@code needed} if no other front server is ready, since slow responses are then better than none. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private void pollOtherFronts(CompletableFuture<Void> needed) {
        if (isWarm || isStopping) {
            return;
        }
        Lane lane = lanes.getFirst();
        lane.view().callMetadataLeader(MetadataProtocol.GET_STATUS, null).whenComplete((status, error) -> {
            if (error == null
                    && !status.mayHaveOtherReadyFront(lane.view().getConfig().name())) {
                LOG.info("Taking clients during the warm-up, because no other front server is ready");
                isNeeded = true;
                needed.complete(null);
            } else {
                lane.runtime().getLoop().schedule(PEER_POLL_NANOS, () -> pollOtherFronts(needed));
            }
        });
    }

    /** Returns whether the port is open, the server is warm or needed, and every lane knows the partitions. Thread-safe. */
    public boolean isReady() {
        return listening
                && (isWarm || isNeeded)
                && lanes.stream().allMatch(lane -> lane.view().isReady());
    }

    /** Returns why a load balancer should send no clients here. Thread-safe. */
    public CompletableFuture<Optional<String>> fetchHealthProblem() {
        return CompletableFuture.supplyAsync(
                this::findProblem, lanes.getFirst().runtime().getLoop());
    }

    private Optional<String> findProblem() {
        if (!isReady()) {
            return Optional.of(isStopping ? "stopping" : "not ready");
        }
        if (lanes.stream().anyMatch(lane -> lane.serverLane().dispatcher().isStarved())) {
            return Optional.of("slow: requests wait because the process gets little processor time");
        }
        return storageMonitor.findProblem();
    }

    private void checkHealth() {
        storageMonitor.checkStorage();
        String health = findProblem().orElse("ready");
        if (!health.equals(loggedHealth)) {
            LOG.info("The front server's health is now: {}", health);
            loggedHealth = health;
        }
    }

    /** Returns the bound Gremlin port, after {@link #start}. */
    public int getPort() {
        return server.getPort();
    }

    /** Runs an operator command, and waits for its result. Must not be called on a lane. */
    public <Q, R> R runOperation(AdminMethod<Q, R> method, Q request) throws IOException {
        return Json.readResponse(runOperation(method.name(), Json.toBytes(request)), method.responseType());
    }

    /** Like the other overload, for a command with a binary body. */
    public byte[] runOperation(String name, byte[] body) {
        ServerLane lane = lanes.getFirst().serverLane();
        AdminOperation operation = Objects.requireNonNull(lane.adminOperations().get(name));
        return Futures.callOnLoop(lane.loop(), () -> lane.dispatcher().runOperation(_ -> {}, "", operation, body))
                .join();
    }

    /** Closes the port and the connections, whatever requests they have. */
    public void closeWithoutDraining() {
        server.close();
    }

    /** Lets running requests finish, for a few seconds at most, and closes the connections. */
    @Override
    public void close() {
        isStopping = true;
        listening = false;
        lanes.getFirst().runtime().getLoop().execute(lanes.getFirst().upgrader()::close);
        lanes.getFirst().runtime().getLoop().execute(lanes.getFirst().sweeper()::close);
        lanes.getFirst().runtime().getLoop().execute(peerMonitor::close);
        CompletableFuture<Void> drained = server.drainConnections();
        drained.copy().completeOnTimeout(null, DRAIN_SECONDS, TimeUnit.SECONDS).join();
        lanes.forEach(lane -> lane.runtime().getLoop().execute(lane.serverLane().dispatcher()::cancelRequests));
        drained.completeOnTimeout(null, CANCELLATION_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        server.close();
        lanes.forEach(lane -> lane.runtime().getLoop().execute(lane.view()::close));
        if (cache != null) {
            cache.close();
        }
    }
}
