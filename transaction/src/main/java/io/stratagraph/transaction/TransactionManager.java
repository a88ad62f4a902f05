package io.stratagraph.transaction;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitCoordinator;
import io.stratagraph.protocol.transaction.CommitOrigin;
import io.stratagraph.protocol.transaction.CommitRequest;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.GraphTransaction.Mode;
import io.stratagraph.transaction.read.CachedReads;
import io.stratagraph.transaction.read.ReadBatcher;
import io.stratagraph.transaction.read.ReadCounters;
import io.stratagraph.transaction.read.ReadLoad;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.transaction.read.StorageRefusedException;
import io.stratagraph.transaction.search.IndexClient;
import io.stratagraph.transaction.search.SnapshotExpiredException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts, commits and retries the transactions of one lane. Deadlines are values of {@link EventLoop#getNanos}.
 *
 * <p>A failure is a {@link StratagraphException} or whatever the body threw. A body runs again only when the previous
 * attempt certainly applied nothing, or when an idempotency key makes that irrelevant, so it must keep no state between
 * attempts. The first attempt of a write may have {@link AssumedVertices}. Overload is not retried: the refusal has to reach the client to reduce the load.
 */
public final class TransactionManager {
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(64);

    /** An attempt that starts later than this before the deadline would likely end with an unknown outcome. */
    private static final long MIN_ATTEMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A new leader refuses snapshots from before its history, which a new snapshot resolves. */
    private static final int MAX_REFUSED_READ_RETRY_COUNT = 1;

    /** Each rebuild of an index shard expires the earlier snapshots, and one rebuild may follow another. */
    private static final int MAX_EXPIRED_SEARCH_RETRY_COUNT = 4;

    private final EventLoop loop;
    private final LongSupplier wallClock;
    private final MemoryPool memoryPool;
    private final ClusterView view;
    private final ReadBatcher batcher;
    private final CommitCoordinator coordinator;
    private final SearchingCommits searchingCommits;
    private final ContendedWrites contendedWrites;
    private final UniqueEdgeCheck uniqueEdgeCheck = new UniqueEdgeCheck();
    private final SpeculationBudget assumptionBudget = new SpeculationBudget();
    private final SpeculationBudget snapshotBudget = new SpeculationBudget();
    private final IndexClient indexClient;
    private final boolean forwardsIntents;
    private final Counter keyReadCounter;
    private final Counter roundTripCounter;
    private final Counter commitCounter;
    private final Counter retryCounter;
    private final Counter assumptionFailureCounter;
    private final Counter staleSnapshotCounter;

    public TransactionManager(NodeRuntime runtime, ClusterView view) {
        this(runtime, view, false, ReadPolicy.LEADER, SearchRefreshPolicy.OFF);
    }

    /** With {@code forwardsIntents}, each commit also sends its intent records to the index replicas. */
    public TransactionManager(
            NodeRuntime runtime,
            ClusterView view,
            boolean forwardsIntents,
            ReadPolicy readPolicy,
            SearchRefreshPolicy refreshPolicy) {
        this.indexClient = new IndexClient(runtime, view);
        this.forwardsIntents = forwardsIntents;
        this.loop = runtime.getLoop();
        this.wallClock = runtime::getEpochMillis;
        this.memoryPool = runtime.getMemoryPool();
        this.view = view;
        this.batcher = new ReadBatcher(runtime, view, readPolicy);
        this.coordinator = new CommitCoordinator(runtime, view);
        this.searchingCommits = new SearchingCommits(runtime, view, coordinator, indexClient, refreshPolicy);
        this.contendedWrites = new ContendedWrites(runtime, view, this);
        MeterRegistry registry = runtime.getMeterRegistry();
        this.keyReadCounter = Counter.builder("stratagraph.front.key.reads")
                .description("Keys that transactions read from storage")
                .register(registry);
        this.roundTripCounter = Counter.builder("stratagraph.front.read.round.trips")
                .description("Round trips to storage that transactions made for reads")
                .register(registry);
        this.commitCounter = Counter.builder("stratagraph.front.commits")
                .description("Committed transactions")
                .register(registry);
        this.retryCounter = Counter.builder("stratagraph.front.transaction.retries")
                .description("Conflicts and failures that the server retried")
                .register(registry);
        this.assumptionFailureCounter = Counter.builder("stratagraph.front.assumption.failures")
                .description(
                        "Writes that ran again, because a vertex that they had not read was absent or they ended with an error")
                .register(registry);
        this.staleSnapshotCounter = Counter.builder("stratagraph.front.stale.snapshots")
                .description(
                        "Writes that ran again, because the stable timestamp had passed their provisional snapshot")
                .register(registry);
        Gauge.builder(
                        "stratagraph.front.stable.lag",
                        view,
                        lane -> Timestamps.toNanos(lane.getLatestTimestamp() - lane.getStableTimestamp()) / 1e9)
                .description("How far the snapshots of reads trail the fresh timestamp")
                .baseUnit("seconds")
                .tag("loop", String.valueOf(runtime.getLoopIndex()))
                .register(registry);
    }

    public EventLoop getLoop() {
        return loop;
    }

    /** See {@link ReadBatcher#setCache}. */
    public void setCache(CachedReads cache) {
        batcher.setCache(cache);
    }

    public ReadLoad getReadLoad() {
        return batcher;
    }

    public boolean hasLeaderlessPartition() {
        return view.getRouter().hasLeaderlessPartition();
    }

    /** Returns a context for work that no client can cancel. */
    public RequestContext createContext(long deadlineNanos) {
        return createContext(WorkClass.SHORT_READ, deadlineNanos);
    }

    public RequestContext createContext(WorkClass workClass, long deadlineNanos) {
        return new RequestContext(memoryPool, workClass, deadlineNanos);
    }

    /** Runs {@code body} on a read-only snapshot with every write that a client has learned of. */
    public <T> CompletableFuture<T> runRead(
            RequestContext context, Function<GraphTransaction, CompletableFuture<T>> body) {
        return new Execution<>(Mode.READ_ONLY, WriteOptions.DEFAULT, false, context, body).start();
    }

    /** Like the other overload, in a context of its own. */
    public <T> CompletableFuture<T> runRead(long deadlineNanos, Function<GraphTransaction, CompletableFuture<T>> body) {
        return runInNewContext(deadlineNanos, context -> runRead(context, body));
    }

    /** Runs {@code body} and commits its writes; after a conflict, runs it again until the deadline. */
    public <T> CompletableFuture<T> runWrite(
            RequestContext context, Function<GraphTransaction, CompletableFuture<T>> body) {
        return runWrite(context, WriteOptions.DEFAULT, body);
    }

    /** Like the other overload, with {@code options} for each attempt. */
    public <T> CompletableFuture<T> runWrite(
            RequestContext context, WriteOptions options, Function<GraphTransaction, CompletableFuture<T>> body) {
        return new Execution<>(Mode.WRITE, options, false, context, body).start();
    }

    /** Like the other overload, in a context of its own. */
    public <T> CompletableFuture<T> runWrite(
            long deadlineNanos, Function<GraphTransaction, CompletableFuture<T>> body) {
        return runInNewContext(deadlineNanos, context -> runWrite(context, body));
    }

    /** Like {@link #runWrite}, but if a write with {@code idempotencyKey} has committed, returns that one's result, or fails if it was a different write. */
    public <T> CompletableFuture<T> runWriteOnce(
            RequestContext context,
            IdempotencyKey idempotencyKey,
            Codec<T> resultCodec,
            Function<GraphTransaction, CompletableFuture<T>> body) {
        return Futures.callSafely(() -> new Execution<>(
                        Mode.WRITE,
                        WriteOptions.DEFAULT,
                        true,
                        context,
                        new IdempotentWrite<>(idempotencyKey, resultCodec, body))
                .start());
    }

    /** Like the other overload, in a context of its own. */
    public <T> CompletableFuture<T> runWriteOnce(
            long deadlineNanos,
            IdempotencyKey idempotencyKey,
            Codec<T> resultCodec,
            Function<GraphTransaction, CompletableFuture<T>> body) {
        return runInNewContext(deadlineNanos, context -> runWriteOnce(context, idempotencyKey, resultCodec, body));
    }

    /**
     * Starts a transaction that is never retried, at a snapshot with every write acknowledged so far. The caller ends
     * it with {@link #commit} or {@link #rollBack}.
     */
    public CompletableFuture<GraphTransaction> begin(Mode mode, RequestContext context) {
        return begin(mode, WriteOptions.DEFAULT, context);
    }

    /** Like the other overload, with {@code options}. */
    public CompletableFuture<GraphTransaction> begin(Mode mode, WriteOptions options, RequestContext context) {
        return beginAt(view.getTransactionTimestamp(), mode, options, context);
    }

    /** Starts a write transaction of which a client may learn nothing until its commit, or {@link ClusterView#waitUntilStable}. */
    CompletableFuture<GraphTransaction> beginUnpublished(WriteOptions options, RequestContext context) {
        return beginAt(view.getWriteTimestamp(), Mode.WRITE, options, context);
    }

    private CompletableFuture<GraphTransaction> beginAt(
            CompletableFuture<Long> snapshotTimestamp, Mode mode, WriteOptions options, RequestContext context) {
        return snapshotTimestamp.thenApply(timestamp -> createTransaction(timestamp, mode, options, context));
    }

    private GraphTransaction createTransaction(
            long timestamp, Mode mode, WriteOptions options, RequestContext context) {
        return new GraphTransaction(
                indexClient, new Snapshot(view, batcher, timestamp, context, new ReadCounters()), mode, options);
    }

    /** Like the other overload, in a context that is never closed and therefore must not reserve memory. */
    public CompletableFuture<GraphTransaction> begin(Mode mode, long deadlineNanos) {
        return begin(mode, createContext(deadlineNanos));
    }

    /** Starts an independent write transaction with the snapshot, schema and context of {@code other}. */
    public GraphTransaction beginAtSnapshot(GraphTransaction other) {
        return new GraphTransaction(indexClient, other.snapshot.withNewCounters(), Mode.WRITE, WriteOptions.DEFAULT);
    }

    private <T> CompletableFuture<T> runInNewContext(
            long deadlineNanos, Function<RequestContext, CompletableFuture<T>> operation) {
        RequestContext context = createContext(deadlineNanos);
        CompletableFuture<T> result = operation.apply(context);
        result.whenComplete((_, _) -> context.close());
        return result;
    }

    /** Commits {@code transaction}. One without writes sends nothing: it is serialized at its snapshot. */
    public CompletableFuture<Void> commit(GraphTransaction transaction) {
        if (transaction.isReadOnly() || transaction.getWriteState().writes().isEmpty()) {
            recordReads(transaction);
            return finishWithoutMutations(transaction);
        }
        return Futures.callSafely(transaction::planUpsertConditions)
                .thenCompose(_ -> planCommit(transaction))
                .whenComplete((_, error) -> {
                    if (error == null) {
                        recordReads(transaction);
                    } else {
                        rollBack(transaction);
                    }
                })
                .thenCompose(mutations -> sendCommit(transaction, mutations));
    }

    private CompletableFuture<Void> finishWithoutMutations(GraphTransaction transaction) {
        long deadlineNanos = transaction.getContext().getDeadlineNanos();
        return transaction.getAssumedVertices().isEmpty()
                ? publishSnapshot(transaction.getTimestamp(), deadlineNanos)
                : transaction
                        .getWriteState()
                        .assumptions()
                        .verifyByReading()
                        .thenCompose(_ -> publishSnapshot(transaction.getTimestamp(), deadlineNanos));
    }

    /** Completes when a client may learn of the snapshot at {@code timestamp}. */
    private CompletableFuture<Void> publishSnapshot(long timestamp, long deadlineNanos) {
        return view.waitUntilStable(timestamp, deadlineNanos).thenAccept(isStable -> {
            if (!isStable) {
                throw StratagraphException.retryable("The metadata partition did not respond within the timeout");
            }
        });
    }

    private CompletableFuture<List<Mutation>> planCommit(GraphTransaction transaction) {
        CompletableFuture<List<Mutation>> planned = Futures.callSafely(() -> uniqueEdgeCheck
                .checkNewEdges(transaction)
                .thenCompose(_ -> new CommitPlanner(transaction).planMutations()));
        if (!collectSearches(transaction).isEmpty()) {
            // Searches must be validated within seconds of the coordinator's latest timestamp.
            planned = planned.thenCompose(mutations -> view.getTimestamp().thenApply(_ -> mutations));
        } else if (transaction.mode == Mode.INTERACTIVE) {
            // The coordinator needs a recent timestamp to keep the outcome known.
            planned = planned.thenCombine(view.getTimestamp(), (mutations, timestamp) -> mutations);
        }
        return planned;
    }

    /** Ends {@code transaction} without applying its writes. */
    public void rollBack(GraphTransaction transaction) {
        recordReads(transaction);
        transaction.reportAbort();
    }

    /** Returns the searches that a commit of {@code transaction} would validate. */
    List<SearchCondition> collectSearches(GraphTransaction transaction) {
        WriteState state = transaction.getWriteState();
        return state.reads().collectSearches(view.getMap().slots().getServingCount());
    }

    private CompletableFuture<Void> sendCommit(GraphTransaction transaction, List<Mutation> mutations) {
        if (mutations.isEmpty()) {
            return finishWithoutMutations(transaction);
        }
        WriteState state = transaction.getWriteState();

        CommitRequest request = new CommitRequest(
                transaction.getTimestamp(),
                transaction.getSchema().version(),
                mutations,
                state.assumptions().addConditions(state.reads().collectConditions()),
                collectSearches(transaction),
                transaction.getContext().getDeadlineNanos(),
                forwardsIntents,
                createOrigin(transaction));
        CompletableFuture<CommitResult> commit = transaction.mode == Mode.INTERACTIVE
                ? new ReroutedCommit(loop, view, request.deadlineNanos(), () -> attemptCommit(transaction, request))
                        .runAttempts()
                : attemptCommit(transaction, request);
        return commit.thenAccept(result -> {
            switch (result) {
                case CommitResult.Committed committed -> {
                    commitCounter.increment();
                    if (forwardsIntents) {
                        committed.intents().thenAccept(batches -> batches.forEach(indexClient::forwardIntents));
                    }
                }
                case CommitResult.Aborted abort -> {
                    transaction.reportAbort();
                    throw convertAbort(transaction, abort);
                }
                case CommitResult.Unknown unknown -> throw StratagraphException.unknownOutcome(unknown.message());
            }
        });
    }

    private CompletableFuture<CommitResult> attemptCommit(GraphTransaction transaction, CommitRequest request) {
        return request.searches().isEmpty()
                ? coordinator.commit(request)
                : searchingCommits.commit(transaction, request);
    }

    private @Nullable CommitOrigin createOrigin(GraphTransaction transaction) {
        return transaction.getSchema().feed() == null
                ? null
                : new CommitOrigin(
                        transaction.getContext().getUserName(),
                        wallClock.getAsLong(),
                        transaction.getWriteState().writes().collectStoredLabels());
    }

    private static StratagraphException convertAbort(GraphTransaction transaction, CommitResult.Aborted abort) {
        if (abort.reason() == AbortReason.TOO_LARGE || abort.reason() == AbortReason.VERTEX_NOT_MARKED) {
            return StratagraphException.invalidRequest(abort.message());
        }
        if (abort.reason() != AbortReason.ID_TAKEN) {
            return new AbortedException(abort);
        }
        VertexChange created = abort.failedCondition() instanceof ReadCondition.VertexExistence existence
                ? transaction.getWriteState().writes().findVertexChange(existence.vertex())
                : null;
        return created != null && created.isIdGenerated
                ? new AbortedException(abort)
                : StratagraphException.constraintViolation(abort.message());
    }

    /** A retryable error and an unknown outcome are true whatever the attempt has assumed. */
    private static boolean mayFollowFromAssumption(GraphTransaction transaction, Throwable error) {
        if (transaction.getAssumedVertices().isEmpty()) {
            return false;
        }
        if (error instanceof AbortedException aborted) {
            return aborted.abort.failedCondition() instanceof ReadCondition.AssumedVertex
                    || aborted.abort.reason() == AbortReason.VERTEX_MARKED;
        }
        return !(error instanceof StratagraphException failure
                        && (failure.getCode() == ErrorCode.RETRYABLE || failure.getCode() == ErrorCode.UNKNOWN_OUTCOME))
                && transaction.getWriteState().assumptions().hasUnverifiedVertex();
    }

    private void recordReads(GraphTransaction transaction) {
        keyReadCounter.increment((double) transaction.getCounters().getKeyReadCount());
        roundTripCounter.increment((double) transaction.getCounters().getRoundTripCount());
    }

    /** The attempts of one request. */
    private final class Execution<T> implements ContendedWrites.Request {
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final Mode mode;
        private final WriteOptions options;
        private final boolean isIdempotent;
        private final RequestContext context;
        private final Function<GraphTransaction, CompletableFuture<T>> body;
        private boolean isFirstAttempt = true;
        /** That of the latest attempt, or 0. */
        private long snapshotTimestamp;

        private int retryCount;
        private int refusedReadCount;
        private int expiredSearchCount;
        private @Nullable Object conflictKey;

        /** Once set, no later failure proves that nothing was applied. */
        private boolean hadUnknownOutcome;

        Execution(
                Mode mode,
                WriteOptions options,
                boolean isIdempotent,
                RequestContext context,
                Function<GraphTransaction, CompletableFuture<T>> body) {
            this.mode = mode;
            this.options = options;
            this.isIdempotent = isIdempotent;
            this.context = context;
            this.body = body;
        }

        CompletableFuture<T> start() {
            long provisionalTimestamp = mode == Mode.WRITE && isFirstAttempt && snapshotBudget.admitWrite()
                    ? view.findProvisionalTimestamp()
                    : 0;
            if (provisionalTimestamp != 0) {
                runProvisionalAttempt(provisionalTimestamp);
                return result;
            }
            beginAttempt().whenComplete((transaction, error) -> {
                if (error == null) {
                    runAttempt(transaction);
                } else {
                    handleFailure(Futures.unwrap(error));
                }
            });
            return result;
        }

        /** Runs the body while the timestamp is on its way. Nothing is sent or reported until that shows that no client knows of a later state. */
        private void runProvisionalAttempt(long timestamp) {
            long startNanos = loop.getNanos();
            CompletableFuture<Boolean> confirmation =
                    view.getWriteTimestamp().thenApply(_ -> view.getStableTimestamp() <= timestamp);
            GraphTransaction transaction = createTransaction(timestamp, mode, options, context);
            transaction.markProvisional(confirmation);
            executeBody(transaction)
                    .whenComplete((value, error) -> confirmation.whenComplete((isConfirmed, timestampError) -> {
                        if (timestampError == null && isConfirmed) {
                            finishAttempt(transaction, value, error, startNanos);
                            return;
                        }
                        rollBack(transaction);
                        if (timestampError != null) {
                            handleFailure(Futures.unwrap(timestampError));
                            return;
                        }
                        snapshotBudget.recordFailure();
                        staleSnapshotCounter.increment();
                        if (view.getMap().recovery().isServing()) {
                            isFirstAttempt = true;
                            runAttempt(createTransaction(view.getLatestTimestamp(), mode, options, context));
                        } else {
                            start();
                        }
                    }));
        }

        /** A replica that has refused a stable timestamp for its age serves a fresh one. */
        private CompletableFuture<GraphTransaction> beginAttempt() {
            if (mode == Mode.WRITE) {
                return beginUnpublished(options, context);
            }
            return beginAt(
                    retryCount == 0 ? view.getReadTimestamp() : view.getSnapshotTimestamp(), mode, options, context);
        }

        private void runAttempt(GraphTransaction transaction) {
            long startNanos = loop.getNanos();
            executeBody(transaction)
                    .whenComplete((value, error) -> finishAttempt(transaction, value, error, startNanos));
        }

        private CompletableFuture<T> executeBody(GraphTransaction transaction) {
            snapshotTimestamp = transaction.getTimestamp();
            if (isFirstAttempt && mayAssumeVertices()) {
                transaction.getWriteState().assumptions().allowAssumptions();
            }
            isFirstAttempt = false;
            CompletableFuture<T> executed = Futures.callSafely(() -> body.apply(transaction));
            return transaction.isReadOnly()
                    ? executed
                    : executed.thenCompose(
                            value -> transaction.planUpsertConditions().thenApply(_ -> value));
        }

        private void finishAttempt(GraphTransaction transaction, T value, @Nullable Throwable error, long startNanos) {
            if (error != null) {
                rollBack(transaction);
                handleAttemptFailure(transaction, Futures.unwrap(error));
            } else if (transaction.isReadOnly()) {
                recordReads(transaction);
                result.complete(value);
            } else if (contendedWrites.enqueueIfContended(this, transaction, startNanos)) {
                rollBack(transaction);
            } else {
                commitAttempt(transaction, value);
            }
        }

        private void commitAttempt(GraphTransaction transaction, T value) {
            commit(transaction).whenComplete((_, error) -> {
                if (error == null) {
                    result.complete(value);
                } else if (!contendedWrites.enqueueAfterConflict(this, transaction, Futures.unwrap(error))) {
                    handleAttemptFailure(transaction, Futures.unwrap(error));
                }
            });
        }

        private boolean mayAssumeVertices() {
            return mode == Mode.WRITE
                    && options.equals(WriteOptions.DEFAULT)
                    && view.getMap().featureVersion().hasAssumedVertices()
                    && assumptionBudget.admitWrite();
        }

        /** Runs the request again at once if {@code error} may be the consequence of a wrong assumption. */
        private void handleAttemptFailure(GraphTransaction transaction, Throwable error) {
            if (!mayFollowFromAssumption(transaction, error)) {
                handleFailure(error);
                return;
            }
            transaction.reportAbort();
            assumptionBudget.recordFailure();
            assumptionFailureCounter.increment();
            StratagraphException cancellation = context.getCancellation();
            if (cancellation == null) {
                start();
            } else {
                handleFailure(cancellation);
            }
        }

        @Override
        public RequestContext getContext() {
            return context;
        }

        @Override
        public boolean isCombinable() {
            return options.equals(WriteOptions.DEFAULT);
        }

        @Override
        public boolean mayHaveCommitted() {
            return hadUnknownOutcome;
        }

        @Override
        public @Nullable ClaimKey findIdempotencyClaim() {
            return body instanceof IdempotentWrite<T> write ? write.getKey() : null;
        }

        @Override
        public WriteOptions getOptions() {
            return options;
        }

        @Override
        public @Nullable Object getConflictKey() {
            return conflictKey;
        }

        @Override
        public void setConflictKey(Object key) {
            conflictKey = key;
        }

        @Override
        public CompletableFuture<Runnable> runBody(GraphTransaction transaction) {
            if (result.isDone()) {
                return CompletableFuture.completedFuture(() -> {});
            }
            transaction.getWriteState().reads().setIsolation(Isolation.SERIALIZABLE);
            snapshotTimestamp = transaction.getTimestamp();
            RequestContext batchContext = transaction.getContext();
            transaction.setContext(context);
            return body.apply(transaction).thenApply(value -> {
                transaction.setContext(batchContext);
                return () -> result.complete(value);
            });
        }

        @Override
        public void handleFailure(Throwable error) {
            boolean isUnknown =
                    error instanceof StratagraphException failure && failure.getCode() == ErrorCode.UNKNOWN_OUTCOME;
            hadUnknownOutcome |= isUnknown;
            boolean canRetry = switch (error) {
                case AbortedException aborted ->
                    aborted.abort.reason() != AbortReason.OVERLOADED
                            && aborted.abort.reason() != AbortReason.VERTEX_MARKED;
                case StorageRefusedException _ -> refusedReadCount++ < MAX_REFUSED_READ_RETRY_COUNT;
                case SnapshotExpiredException _ -> expiredSearchCount++ < MAX_EXPIRED_SEARCH_RETRY_COUNT;
                case UnverifiableResendException _ -> false;
                default -> isUnknown && isIdempotent;
            };
            long backoffNanos = getBackoffNanos();
            if (canRetry
                    && !result.isDone()
                    && context.getCancellation() == null
                    && context.getDeadlineNanos() - loop.getNanos() > backoffNanos + MIN_ATTEMPT_NANOS) {
                retryCount++;
                retryCounter.increment();
                loop.schedule(backoffNanos, this::start);
            } else if (hadUnknownOutcome && !isUnknown) {
                result.completeExceptionally(StratagraphException.unknownOutcome(
                        "An attempt may have committed, and a later one failed: " + error.getMessage()));
            } else if (isUnknown
                    || (error instanceof StratagraphException failure && failure.getCode() == ErrorCode.RETRYABLE)) {
                result.completeExceptionally(error);
            } else {
                // Such an error describes the snapshot, as a taken unique value does.
                publishSnapshot(snapshotTimestamp, context.getDeadlineNanos())
                        .whenComplete((_, timeout) -> result.completeExceptionally(
                                timeout == null
                                        ? error
                                        : Objects.requireNonNullElse(
                                                context.getCancellation(), Futures.unwrap(timeout))));
            }
        }

        /** The first retry is immediate, because a leader reports a conflict only after the other write resolved. */
        private long getBackoffNanos() {
            long limitNanos = Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(retryCount, 16));
            return retryCount == 0 ? 0 : loop.getRandom().nextLong(limitNanos);
        }
    }
}
