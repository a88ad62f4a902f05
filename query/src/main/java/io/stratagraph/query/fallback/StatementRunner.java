package io.stratagraph.query.fallback;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.EquivalenceMap;
import io.stratagraph.query.fallback.process.StorageStrategy;
import io.stratagraph.query.fallback.semantics.SuspectMapStrategy;
import io.stratagraph.query.fallback.structure.ElementAttacher;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.query.language.Statement;
import io.stratagraph.query.language.StatementEvaluator;
import io.stratagraph.query.language.SuspectMap;
import io.stratagraph.query.language.TraversalBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.process.remote.traversal.DefaultRemoteTraverser;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.BranchStep;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.HaltedTraverserStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.util.DefaultTraversalMetrics;
import org.apache.tinkerpop.gremlin.process.traversal.util.MutableMetrics;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceFactory;
import org.jspecify.annotations.Nullable;

/** Builds and iterates the traversals of one query, and passes the results of the last one on in batches. */
final class StatementRunner implements StatementEvaluator {
    /** Results are detached this many at a time, which costs at most a few reads. */
    private static final int RESULT_BATCH_SIZE = 1_024;

    private static final int STEP_BYTES = 1_024;

    /** TinkerPop prepares a step with this many branches in about 100 ms. */
    private static final long LONG_PREPARATION_BRANCH_COUNT = 200;

    /** It prepares a chain of this many steps in about that time too, and a longer one in quadratic time. */
    private static final int LONG_PREPARATION_STEP_COUNT = 2_000;

    private final TransactionGraph graph;
    private final String fallbackCause;
    private final ResultConsumer consumer;
    private final GraphTraversalSource source;
    private final List<@Nullable Object> batch = new ArrayList<>();
    private boolean withProperties;
    private long cubedBranchCount;

    /** The memory meter reaches the steps through this field. */
    @SuppressWarnings({"UnusedVariable", "FieldCanBeLocal"})
    private Traversal.@Nullable Admin<?, ?> currentTraversal;

    StatementRunner(TransactionGraph graph, String fallbackCause, ResultConsumer consumer) {
        this.fallbackCause = fallbackCause;
        this.graph = graph;
        this.consumer = consumer;
        this.source = new GraphTraversalSource(graph, StorageStrategy.QUERY_STRATEGIES);
        this.withProperties = consumer.materializesProperties();
    }

    @Override
    public @Nullable Object evaluateArgument(Statement statement) {
        return SuspectMap.createStatementScope().call(() -> {
            Object result = evaluateTerminal(statement, buildTraversal(statement));
            SuspectMap.checkNoMissedKey();
            return result;
        });
    }

    @Override
    public void evaluateStatement(Statement statement, boolean last) {
        SuspectMap.createStatementScope().run(() -> runStatement(statement, last));
    }

    private void runStatement(Statement statement, boolean last) {
        Traversal.Admin<?, ?> traversal = buildTraversal(statement);
        if (!last) {
            evaluateTerminal(statement, traversal);
            return;
        }
        withProperties &= traversal.getStrategies().getStrategy(HaltedTraverserStrategy.class).stream()
                .noneMatch(strategy -> strategy.getHaltedTraverserFactory() == ReferenceFactory.class);
        if (statement.returnsAllResults()) {
            while (traversal.hasNext()) {
                addTraverser(traversal.nextTraverser());
            }
            return;
        }
        // As in Gremlin Server, a collection or a map that a script returns is sent as its items.
        Collection<?> results = switch (evaluateTerminal(statement, traversal)) {
            case Collection<?> items -> items;
            case Map<?, ?> map -> map.entrySet();
            case null -> statement.terminal() == Statement.Terminal.TRY_NEXT ? List.of() : Collections.singleton(null);
            case Object value -> List.of(value);
        };
        results.forEach(this::addResult);
    }

    /** Passes on the remaining results. */
    void finish() {
        flushBatch(true);
    }

    private Traversal.Admin<?, ?> buildTraversal(Statement statement) {
        graph.getFormerPropertyIdCheck().addStatement(statement.bytecode());
        Traversal.Admin<?, ?> traversal = TraversalBuilder.buildTraversal(
                SuspectMap.occursIn(statement.bytecode()) ? source.withStrategies(new SuspectMapStrategy()) : source,
                statement.withBytecode(ElementAttacher.attachElements(statement.bytecode(), graph)));
        currentTraversal = traversal;
        long previousCubedCount = cubedBranchCount;
        TraversalHelper.applyTraversalRecursively(this::chargeSteps, traversal);
        if (cubedBranchCount - previousCubedCount > Math.powExact(LONG_PREPARATION_BRANCH_COUNT, 3)
                || traversal.getSteps().size() > LONG_PREPARATION_STEP_COUNT) {
            graph.getBudget().startLongPreparation();
        }
        return traversal;
    }

    /** TinkerPop numbers the steps of n branches in time that grows with the cube of n, and nothing can interrupt that. */
    private void chargeSteps(Traversal.Admin<?, ?> traversal) {
        graph.getBudget().chargeMemory((long) STEP_BYTES * traversal.getSteps().size());
        for (Step<?, ?> step : traversal.getSteps()) {
            if (step instanceof BranchStep<?, ?, ?> branch) {
                cubedBranchCount +=
                        Math.powExact((long) branch.getGlobalChildren().size(), 3);
            }
        }
        if (cubedBranchCount > Math.powExact(QueryLimits.MAX_FALLBACK_BRANCH_COUNT, 3)) {
            throw QueryLimits.newLimitError(
                    "branches of a step on the fallback; split it", QueryLimits.MAX_FALLBACK_BRANCH_COUNT);
        }
    }

    private @Nullable Object evaluateTerminal(Statement statement, Traversal.Admin<?, ?> traversal) {
        Object value = switch (statement.terminal()) {
            case NONE -> traversal;
            case NEXT -> {
                if (!traversal.hasNext()) {
                    throw StratagraphException.invalidRequest("next() was called on a traversal without results");
                }
                yield traversal.next();
            }
            case NEXT_COUNT -> collectResults(traversal, statement.count());
            case TRY_NEXT -> traversal.hasNext() ? traversal.next() : null;
            case HAS_NEXT -> traversal.hasNext();
            case TO_LIST -> collectResults(traversal, Integer.MAX_VALUE);
            case TO_SET -> EquivalenceMap.createSet(traversal.toBulkSet());
            case TO_BULK_SET -> traversal.toBulkSet();
            case EXPLAIN -> fallbackCause + "\n" + traversal.explain().prettyPrint(Integer.MAX_VALUE);
        };
        return statement.asString() ? String.valueOf(value) : value;
    }

    private List<?> collectResults(Traversal.Admin<?, ?> traversal, int maxCount) {
        List<@Nullable Object> results = new ArrayList<>();
        while (results.size() < maxCount && traversal.hasNext()) {
            graph.getBudget().charge(1);
            results.add(traversal.next());
        }
        return results;
    }

    private void addTraverser(Traverser<?> traverser) {
        if (traverser.bulk() > 1 && consumer.acceptsBulk()) {
            addResult(new DefaultRemoteTraverser<>(traverser.get(), traverser.bulk()));
            return;
        }
        for (long copy = 0; copy < traverser.bulk(); copy++) {
            addResult(traverser.get());
        }
    }

    private void addResult(@Nullable Object result) {
        if (batch.size() == RESULT_BATCH_SIZE) {
            flushBatch(false);
        }
        batch.add(result instanceof TraversalMetrics metrics ? addStorageMetrics(metrics) : result);
    }

    private void flushBatch(boolean last) {
        consumer.acceptResults(new ResultDetacher(graph, withProperties).detachAll(batch), last);
        batch.clear();
    }

    /** Appends a row with the reads of the whole request, which read-ahead does not let single steps own. */
    private TraversalMetrics addStorageMetrics(TraversalMetrics profile) {
        List<MutableMetrics> rows = new ArrayList<>();
        profile.getMetrics().forEach(row -> rows.add(new MutableMetrics(row)));
        MutableMetrics storage = new MutableMetrics("storage", "Storage");
        storage.setAnnotation("roundTrips", (long) graph.getBridge().getReadCount());
        storage.setAnnotation("workUnits", graph.getBudget().getUsedUnits());
        rows.add(new MutableMetrics("fallback", fallbackCause));
        rows.add(storage);
        return new DefaultTraversalMetrics(profile.getDuration(TimeUnit.NANOSECONDS), rows);
    }
}
