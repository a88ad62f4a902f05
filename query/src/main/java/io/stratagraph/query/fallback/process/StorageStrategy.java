package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.semantics.Steps;
import io.stratagraph.query.fallback.semantics.ValueSemantics;
import io.stratagraph.query.fallback.structure.AdjacencyRequest;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategies;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.step.GValueHolder;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DropStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GraphStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertiesStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertyMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.AbstractTraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.ConnectiveStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.finalization.ProfileStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.verification.StandardVerificationStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.util.DefaultTraversalStrategies;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.T;

/** Replaces the steps that read the graph by ones with pushdown, then adds read-ahead, corrections and work accounting. */
public final class StorageStrategy extends AbstractTraversalStrategy<TraversalStrategy.ProviderOptimizationStrategy>
        implements TraversalStrategy.ProviderOptimizationStrategy {

    /** For the traversals of clients. Of TinkerPop's defaults, it has only those that are not optimizations. */
    public static final TraversalStrategies QUERY_STRATEGIES = new DefaultTraversalStrategies()
            .addStrategies(
                    ConnectiveStrategy.instance(),
                    new BulkingStrategy(),
                    new StorageStrategy(false),
                    ProfileStrategy.instance(),
                    StandardVerificationStrategy.instance());

    /** For the fixed shapes that {@code mergeV} and {@code mergeE} run per input, which need no other strategy. */
    public static final TraversalStrategies LOOKUP_STRATEGIES =
            new DefaultTraversalStrategies().addStrategies(new StorageStrategy(true));

    /** A look-up only reads and filters, so the rules for groups, ranges, collecting steps and computed values do not apply. */
    private final boolean isLookup;

    private StorageStrategy(boolean isLookup) {
        this.isLookup = isLookup;
    }

    @Override
    public void apply(Traversal.Admin<?, ?> root) {
        if (!root.isRoot()) {
            return;
        }
        TraversalHelper.applyTraversalRecursively(StorageStrategy::replacePlaceholders, root);
        TransactionGraph graph = (TransactionGraph) root.getGraph().orElseThrow();
        if (TraversalHelper.anyStepRecursively(StorageStrategy::emitsProperties, root)) {
            graph.trackPropertyUses();
        }
        ValueSemantics.correctPredicates(root);
        TraversalHelper.applyTraversalRecursively(StorageStrategy::replaceIdTests, root);
        TraversalHelper.applyTraversalRecursively(CountLimiter::limitFinalCount, root);
        boolean hasBulk = Steps.hasRequirement(root, TraverserRequirement.BULK)
                && !Steps.hasRequirement(root, TraverserRequirement.ONE_BULK);
        boolean isMutating = TraversalHelper.anyStepRecursively(StepEffects::isMutation, root);
        TraversalHelper.applyTraversalRecursively(
                traversal -> replaceReadSteps(traversal, graph, hasBulk, isMutating), root);
        new ReadAheadPlanner(root, graph).plan();
        if (isLookup) {
            return;
        }
        boolean marksSacks = SackRewriter.tryRewrite(root, graph.getBudget());
        TraversalHelper.applyTraversalRecursively(GroupRewriter::rewriteGroups, root);
        TraversalHelper.applyTraversalRecursively(InputLimitStep::insertInto, root);
        TraversalHelper.applyTraversalRecursively(ReservoirStep::insertInto, root);
        UnbulkPlanner.insertInto(root, graph.getBudget(), marksSacks);
        TraversalHelper.applyTraversalRecursively(
                traversal -> BudgetStep.insertInto(traversal, graph.getBudget()), root);
        ValueSemantics.correctSteps(root);
        GroupSideEffects.installInto(root);
        TraversalHelper.applyTraversalRecursively(SequenceRewriter::rewriteSteps, root);
        if (marksSacks) {
            SackRewriter.replaceLoopBuffers(root);
        }
    }

    private static boolean emitsProperties(Step<?, ?> step) {
        return (step instanceof PropertiesStep<?> read
                        && read.getReturnType().forProperties()
                        && !(step.getNextStep() instanceof DropStep))
                || (step instanceof PropertyMapStep<?, ?> map
                        && map.getReturnType().forProperties());
    }

    /** Like TinkerPop's {@code GValueReductionStrategy}, which finds each step by a linear search. A request has no variables to resolve. */
    private static void replacePlaceholders(Traversal.Admin<?, ?> traversal) {
        for (int index = 0; index < traversal.getSteps().size(); index++) {
            if (traversal.getSteps().get(index) instanceof GValueHolder<?, ?> placeholder) {
                Step<?, ?> step = placeholder.asConcreteStep();
                traversal.removeStep(index).addStep(index, step);
            }
        }
    }

    @SuppressWarnings("rawtypes")
    private static void replaceIdTests(Traversal.Admin<?, ?> traversal) {
        for (Step step : List.copyOf(traversal.getSteps())) {
            if (step instanceof HasStep<?> has) {
                for (HasContainer container : List.copyOf(has.getHasContainers())) {
                    has.removeHasContainer(container);
                    has.addHasContainer(
                            T.id.getAccessor().equals(container.getKey())
                                    ? new StrictIdContainer(container.getPredicate())
                                    : container);
                }
            }
        }
    }

    @SuppressWarnings({"rawtypes", "unchecked"})
    private static void replaceReadSteps(
            Traversal.Admin<?, ?> traversal, TransactionGraph graph, boolean hasBulk, boolean isMutating) {
        for (int index = 0; index < traversal.getSteps().size(); index++) {
            Step<?, ?> step = traversal.getSteps().get(index);
            Step<?, ?> replacement;
            if (step instanceof GraphStep<?, ? extends Element> search) {
                replacement = new SearchStep(search, graph, isMutating);
            } else if (step instanceof VertexStep<?> adjacent) {
                AdjacencyRequest request = new AdjacencyPlanner(adjacent, hasBulk, isMutating).planRequest();
                replacement = new AdjacencyStep(adjacent, graph, request);
            } else {
                continue;
            }
            step.getLabels().forEach(replacement::addLabel);
            traversal.removeStep(index).addStep(index, replacement);
        }
    }
}
