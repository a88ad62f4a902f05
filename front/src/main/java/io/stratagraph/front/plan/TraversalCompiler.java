package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;
import static io.stratagraph.front.plan.DeclinedException.declineUnless;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the bytecode of one query into a {@link Pipeline}, in one pass and without building TinkerPop's steps.
 *
 * <p>Every instruction must be consumed by a rule here, so an unknown step or modulator declines the query. Types are
 * checked at run time: an operator declines when it meets a value that it does not expect.
 */
final class TraversalCompiler {

    /** Bounds the work of a compilation and the depth of a pipeline, which unrolled loops multiply. */
    private static final int MAX_STAGE_COUNT = 200;

    private final boolean tracksPaths;
    private final List<ElementId> literalIds = new ArrayList<>();
    private int stageCount;
    private int writeCount;
    private int barrierCount;

    /** Counts the barriers whose state all rows of the current traversal share, unlike those inside {@code local}. */
    private int sharedBarrierCount;

    /** Counts the steps that make TinkerPop treat an enclosing {@code where()} as a pattern with variables. */
    private int variableCount;

    private boolean hasReadEdges;
    private boolean readsWholePath;

    /** Whether the current value is an edge that was reached from one of its vertices, as {@code otherV} requires. */
    private boolean isAtIncidentEdge;

    TraversalCompiler(Bytecode root) {
        this.tracksPaths = readsPaths(root);
    }

    Pipeline compileRoot(Bytecode bytecode, KeyDemand resultKeys) {
        StepCursor steps = new StepCursor(bytecode, Operator.UNBOUNDED, resultKeys);
        switch (steps.peekName()) {
            case "V", "addV", "addE", "mergeV", "mergeE" -> {}
            default -> throw new DeclinedException("The start step is not supported");
        }
        Pipeline pipeline = compileSteps(steps);
        declineUnless(writeCount == 0 || !readsWholePath, "A write reads its path");
        return pipeline;
    }

    /** Compiles a child traversal that must not write, of which {@code resultLimit} results per input are used. */
    Pipeline compileReadingChild(@Nullable Object argument, long resultLimit) {
        int previousCount = sharedBarrierCount;
        Pipeline child = compileBranch(argument, resultLimit);
        sharedBarrierCount = previousCount;
        return child;
    }

    /** Compiles a child traversal of which only the existence of a result is used. */
    Pipeline compileCondition(@Nullable Object argument) {
        return compileReadingChild(CountLimits.limitFinalCount(castOrDecline(argument, Bytecode.class)), 1);
    }

    /** Compiles the body of a loop. TinkerPop shares a barrier's state between iterations, so there must be none. */
    Pipeline compileLoopBody(Object argument) {
        int previousCount = sharedBarrierCount;
        Pipeline body = compileBranch(argument, Operator.UNBOUNDED);
        declineUnless(sharedBarrierCount == previousCount, "A loop has a barrier");
        return body;
    }

    void countStages(int count) {
        stageCount += count;
        declineUnless(stageCount <= MAX_STAGE_COUNT, "The query has too many steps");
    }

    boolean tracksPaths() {
        return tracksPaths;
    }

    boolean isMutating() {
        return writeCount > 0;
    }

    /** Returns the vertex ids in the query whose existence some step tests. */
    List<ElementId> getLiteralIds() {
        return literalIds;
    }

    void addLiteralIds(List<ElementId> ids) {
        literalIds.addAll(ids);
    }

    void markBarrier() {
        barrierCount++;
        sharedBarrierCount++;
    }

    int getBarrierCount() {
        return barrierCount;
    }

    void markEdgesRead() {
        hasReadEdges = true;
    }

    boolean hasReadEdges() {
        return hasReadEdges;
    }

    /** Compiles a child that must not write and that TinkerPop does not reset between rows. */
    private Pipeline compileBranch(@Nullable Object argument, long resultLimit) {
        int previousWriteCount = writeCount;
        Pipeline child = compileChild(argument, resultLimit);
        declineUnless(writeCount == previousWriteCount, "A child traversal writes");
        return child;
    }

    private Pipeline compileChild(@Nullable Object argument, long resultLimit) {
        boolean wasAtIncidentEdge = isAtIncidentEdge;
        Pipeline child =
                compileSteps(new StepCursor(castOrDecline(argument, Bytecode.class), resultLimit, KeyDemand.NONE));
        isAtIncidentEdge = wasAtIncidentEdge;
        return child;
    }

    private Pipeline compileSteps(StepCursor steps) {
        List<Stage> stages = new ArrayList<>();
        GraphStepCompiler graphSteps = new GraphStepCompiler(this, steps, stages);
        while (steps.hasNext()) {
            countStages(1);
            String name = steps.peekName();
            if (ElementFilter.isFilterStep(name)) {
                graphSteps.compileFilter();
            } else if (GraphStepCompiler.isExpansion(name)) {
                graphSteps.compileExpansion(steps.next());
            } else if (name.equals("V")) {
                graphSteps.compileVertexStart(steps.next());
            } else if (name.equals("repeat") || name.equals("until") || name.equals("emit") || name.equals("times")) {
                isAtIncidentEdge = false;
                stages.addAll(new RepeatCompiler(this).compileLoop(steps));
            } else {
                int previousWriteCount = writeCount;
                Stage stage = compileStep(steps.next(), steps);
                stages.add(writeCount == previousWriteCount ? stage : SingleRowOperator.restrictStage(stage));
            }
            isAtIncidentEdge = switch (name) {
                case "outE", "inE", "bothE" -> true;
                case "has", "hasLabel", "hasId", "hasNot", "limit", "range", "skip", "dedup", "order", "as", "where" ->
                    isAtIncidentEdge;
                case "filter", "not", "and", "or", "simplePath", "identity" -> isAtIncidentEdge;
                default -> false;
            };
        }
        if (!tracksPaths) {
            StageRewrites.removeDuplicatesEarly(stages);
        }
        return new Pipeline(stages);
    }

    private Stage compileStep(Instruction step, StepCursor steps) {
        Object[] arguments = step.getArguments();
        return switch (step.getOperator()) {
            case "addV", "addE", "property", "mergeV", "mergeE" -> {
                Stage stage = new WriteCompiler(this, steps).compileStep(step);
                hasReadEdges |= step.getOperator().equals("addE");
                writeCount++;
                yield stage;
            }
            case "limit", "range", "skip" -> asBarrier(StepCursor.toRange(step));
            case "count" -> compileReduction(Reduction.COUNT, arguments);
            case "sum" -> compileReduction(Reduction.SUM, arguments);
            case "min" -> compileReduction(Reduction.MIN, arguments);
            case "max" -> compileReduction(Reduction.MAX, arguments);
            case "values" -> PropertySteps.createValues(StepCursor.toKeys(arguments), false);
            case "elementMap" -> PropertySteps.createElementMap(StepCursor.toKeys(arguments));
            case "valueMap" -> compileValueMap(arguments);
            case "is" -> ValueSteps.createIs(ValueSteps.toPredicate(StepCursor.getOnlyArgument(step)));
            case "constant" -> {
                Object constant = Results.requireScalar(StepCursor.getOnlyArgument(step));
                yield Transform.mapRows(row -> constant);
            }
            case "as" -> {
                variableCount++;
                yield PathSteps.createLabeling(StepCursor.toKeys(arguments));
            }
            case "select" -> {
                isAtIncidentEdge = false;
                yield PathSteps.createSelect(
                        toNonEmptyKeys(arguments),
                        new ModulatorCompiler(this, steps).compileModulators(arguments.length));
            }
            case "project" ->
                ChildSteps.createProject(
                        toNonEmptyKeys(arguments),
                        new ModulatorCompiler(this, steps).compileModulators(arguments.length));
            case "local", "flatMap", "map", "sideEffect", "where", "filter", "not" ->
                compileUnaryParent(step.getOperator(), StepCursor.getOnlyArgument(step), steps);
            case "and", "or", "union", "coalesce" -> compileBranches(step.getOperator(), arguments, steps);
            default -> {
                StepCursor.requireNoArguments(step);
                yield compileStepWithoutArguments(step.getOperator(), steps);
            }
        };
    }

    private Stage compileStepWithoutArguments(String name, StepCursor steps) {
        return switch (name) {
            case "id" -> ValueSteps.ID;
            case "label" -> PropertySteps.createLabel();
            case "outV" -> ValueSteps.createEndpoints(List.of(Direction.OUT));
            case "inV" -> ValueSteps.createEndpoints(List.of(Direction.IN));
            case "bothV" -> ValueSteps.createEndpoints(List.of(Direction.OUT, Direction.IN));
            case "otherV" -> {
                declineUnless(isAtIncidentEdge, "otherV() does not follow a step to incident edges");
                yield ValueSteps.OTHER_VERTEX;
            }
            case "dedup" -> asBarrier(DedupOperator.STAGE);
            case "order" -> asBarrier(new ModulatorCompiler(this, steps).compileSort());
            case "mean" -> asBarrier(Reduction.MEAN);
            case "fold" -> asBarrier(Reduction.FOLD);
            case "group", "groupCount" ->
                asBarrier(new ModulatorCompiler(this, steps).compileGrouping(name.equals("groupCount")));
            case "unfold" -> ValueSteps.UNFOLD;
            case "identity" -> (context, groupCount, next) -> next;
            case "discard" -> ValueSteps.DISCARD;
            case "simplePath", "cyclicPath", "path" -> {
                readsWholePath = true;
                isAtIncidentEdge &= !name.equals("path");
                yield name.equals("path")
                        ? PathSteps.createPath(new ModulatorCompiler(this, steps).compileModulators(Integer.MAX_VALUE))
                        : PathSteps.createPathFilter(name.equals("simplePath"));
            }
            default -> throw new DeclinedException("A step is not supported");
        };
    }

    private Stage compileUnaryParent(String name, Object argument, StepCursor steps) {
        return switch (name) {
            case "local" ->
                StageRewrites.createLocal(compileReadingChild(argument, steps.peekLimit()), steps.peekLimit());
            case "flatMap" ->
                ChildSteps.createFlatMap(compileReadingChild(argument, steps.peekLimit()), steps.peekLimit());
            case "map" -> ChildSteps.createFlatMap(compileReadingChild(argument, 1), 1);
            case "sideEffect" -> ChildSteps.createSideEffect(compileChild(argument, Operator.UNBOUNDED));
            case "not" -> ChildSteps.createFilter(List.of(compileCondition(argument)), 0, 0);
            default -> {
                if (name.equals("where") && argument instanceof P<?> predicate) {
                    yield compileLabelComparison(predicate);
                }
                int previousVariableCount = variableCount;
                Pipeline child = compileCondition(argument);
                declineUnless(name.equals("filter") || variableCount == previousVariableCount, "where() has variables");
                yield ChildSteps.createFilter(List.of(child), 1, 1);
            }
        };
    }

    private Stage compileLabelComparison(P<?> predicate) {
        Object comparison = predicate.getBiPredicate();
        declineUnless(
                tracksPaths && (comparison == Compare.eq || comparison == Compare.neq),
                "where() has a predicate other than eq or neq of a step label");
        variableCount++;
        return PathSteps.createLabelComparison(StepCursor.toKey(predicate.getValue()), comparison == Compare.eq);
    }

    private Stage compileBranches(String name, Object[] arguments, StepCursor steps) {
        declineUnless(arguments.length > 0, "A step with branches has none");
        int previousBarrierCount = barrierCount;
        List<Pipeline> branches = new ArrayList<>(arguments.length);
        for (Object argument : arguments) {
            branches.add(
                    switch (name) {
                        case "coalesce" -> compileChild(argument, Operator.UNBOUNDED);
                        case "union" -> compileBranch(argument, steps.peekLimit());
                        default -> compileCondition(argument);
                    });
        }
        return switch (name) {
            case "and" -> ChildSteps.createFilter(branches, branches.size(), branches.size());
            case "or" -> ChildSteps.createFilter(branches, 1, branches.size());
            case "coalesce" -> ChildSteps.createCoalesce(branches);
            default ->
                barrierCount == previousBarrierCount
                        ? ChildSteps.createUnion(branches)
                        : ChildSteps.createBarrierUnion(branches);
        };
    }

    private Stage compileReduction(Reduction reduction, Object[] arguments) {
        if (arguments.length == 1 && arguments[0] == Scope.local) {
            return ValueSteps.createLocalReduction(reduction);
        }
        declineUnless(arguments.length == 0, "A reduction has unexpected arguments");
        return asBarrier(reduction);
    }

    private static Stage compileValueMap(Object[] arguments) {
        return arguments.length > 0 && arguments[0] instanceof Boolean includesTokens
                ? PropertySteps.createValueMap(
                        StepCursor.toKeys(Arrays.copyOfRange(arguments, 1, arguments.length)), includesTokens)
                : PropertySteps.createValueMap(StepCursor.toKeys(arguments), false);
    }

    private Stage asBarrier(Stage stage) {
        markBarrier();
        return stage;
    }

    private static List<String> toNonEmptyKeys(Object[] arguments) {
        declineUnless(arguments.length > 0, "A step has no key");
        return StepCursor.toKeys(arguments);
    }

    private static boolean readsPaths(Bytecode bytecode) {
        for (Instruction step : bytecode.getStepInstructions()) {
            switch (step.getOperator()) {
                case "as", "select", "path", "simplePath", "cyclicPath" -> {
                    return true;
                }
                default -> {}
            }
            for (Object argument : step.getArguments()) {
                if (argument instanceof Bytecode child && readsPaths(child)) {
                    return true;
                }
            }
        }
        return false;
    }
}
