package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.StepOverloads.Invocation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.configuration2.Configuration;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.CardinalityValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeEdgeStepPlaceholder;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * Builds TinkerPop's traversal from checked bytecode. TinkerPop's own translator takes the first applicable overload
 * that reflection lists and converts no numbers; see {@link StepOverloads} and journal/decisions/script-parser.md.
 */
public final class TraversalBuilder {
    private static final StepOverloads SOURCE_METHODS =
            new StepOverloads(GraphTraversalSource.class, GraphTraversalSource.class);
    private static final StepOverloads START_STEPS =
            new StepOverloads(GraphTraversalSource.class, GraphTraversal.class);
    private static final StepOverloads STEPS = new StepOverloads(GraphTraversal.class, GraphTraversal.class);

    /** A source instruction that survives the copies which a strategy makes of its criteria. */
    private static final String CRITERION_MARKER = "criterion";

    private TraversalBuilder() {}

    /** Returns whether {@code traversal} is an option of a strategy, or is nested in one. */
    public static boolean isInCriterion(Traversal.Admin<?, ?> traversal) {
        return !traversal.isRoot()
                && (traversal.getBytecode().getSourceInstructions().stream()
                                .anyMatch(source -> source.getOperator().equals(CRITERION_MARKER))
                        || isInCriterion(traversal.getParent().asStep().getTraversal()));
    }

    /** Throws {@code INVALID_REQUEST} if a step of {@code statement} refuses its arguments or its position. */
    public static Traversal.Admin<?, ?> buildTraversal(GraphTraversalSource source, Statement statement) {
        List<Bytecode.Instruction> steps = statement.bytecode().getStepInstructions();
        Object configuredSource =
                applyInstructions(SOURCE_METHODS, source, statement.bytecode().getSourceInstructions());
        Object traversal = applyInstructions(START_STEPS, configuredSource, steps.subList(0, 1));
        Traversal.Admin<?, ?> root =
                (Traversal.Admin<?, ?>) applyInstructions(STEPS, traversal, steps.subList(1, steps.size()));
        if (statement.terminal() == Statement.Terminal.EXPLAIN) {
            // explain() locks several clones, and those of a placeholder would share its endpoint options.
            TraversalHelper.getStepsOfAssignableClassRecursively(MergeEdgeStepPlaceholder.class, root)
                    .forEach(MergeEdgeStepPlaceholder::reduce);
        }
        return root;
    }

    private static Object applyInstructions(
            StepOverloads overloads, Object receiver, List<Bytecode.Instruction> instructions) {
        Object result = receiver;
        FoldedProperties folded = FoldedProperties.tryStart(receiver);
        for (Bytecode.Instruction instruction : instructions) {
            if (folded != null && !FoldedProperties.isModulator(instruction.getOperator())) {
                folded.finish();
                folded = null;
            }
            @Nullable Object[] arguments = new Object[instruction.getArguments().length];
            for (int index = 0; index < arguments.length; index++) {
                arguments[index] = buildArgument(instruction.getArguments()[index]);
            }
            protectStoredCollections(instruction.getOperator(), arguments);
            if (folded != null && instruction.getOperator().equals("property")) {
                Object traversal = result;
                folded.addProperty(arguments, pair -> {
                    Invocation property = overloads.selectOverload("property", pair);
                    invokeMethod("property", property.method(), traversal, property.arguments());
                });
                continue;
            }
            Invocation invocation = overloads.selectOverload(instruction.getOperator(), arguments);
            if (instruction.getOperator().equals("tail")
                    && invocation.arguments().length > 0
                    && invocation.arguments()[0] != Scope.local) {
                addTailStep((Traversal.Admin<?, ?>) result, invocation.arguments());
            } else if (instruction.getOperator().equals("hasId") && hasCollectionAmongIds(arguments)) {
                addIdFilter((Traversal.Admin<?, ?>) result, arguments);
            } else {
                result = invokeMethod(instruction.getOperator(), invocation.method(), result, invocation.arguments());
            }
            folded = folded == null ? FoldedProperties.tryStart(result) : folded;
        }
        if (folded != null) {
            folded.finish();
        }
        return result;
    }

    /** A side effect needs no protection, because it starts as a copy of a literal. */
    private static void protectStoredCollections(String operator, @Nullable Object[] arguments) {
        boolean isInitialSack = operator.equals("withSack");
        if (arguments.length > 0 && (isInitialSack || operator.equals("sack") || operator.equals("fold"))) {
            // As in TinkerPop, all traversers share the initial sack.
            arguments[0] = isInitialSack ? OwnedCollections.toOwned(arguments[0]) : arguments[0];
            if (arguments[arguments.length - 1] == Operator.addAll) {
                arguments[arguments.length - 1] = new Reducer(Operator.addAll);
            }
        }
    }

    private static boolean hasCollectionAmongIds(@Nullable Object[] ids) {
        return ids.length > 1 && !(ids[0] instanceof P) && Arrays.stream(ids).anyMatch(Collection.class::isInstance);
    }

    /** Takes each of {@code ids} as one id. TinkerPop 3.8.1 would unroll a collection among them. */
    private static void addIdFilter(Traversal.Admin<?, ?> traversal, @Nullable Object[] ids) {
        traversal.getBytecode().addStep("hasId", ids);
        TraversalHelper.addHasContainer(traversal, new HasContainer(T.id.getAccessor(), P.within(Arrays.asList(ids))));
    }

    private static void addTailStep(Traversal.Admin<?, ?> traversal, @Nullable Object[] arguments) {
        traversal.getBytecode().addStep("tail", arguments);
        traversal.addStep(
                new TailGlobalStep<>(traversal, arguments[arguments.length - 1] instanceof Long limit ? limit : 1));
    }

    private static @Nullable Object buildArgument(@Nullable Object argument) {
        return switch (argument) {
            case Bytecode child
            when child.getSourceInstructions().isEmpty() ->
                applyInstructions(STEPS, __.start(), child.getStepInstructions());
            case Bytecode child -> {
                CardinalityValueTraversal value = CardinalityValueTraversal.from(
                        child.getSourceInstructions().getFirst());
                yield new CardinalityValueTraversal(value.getCardinality(), buildArgument(value.getValue()));
            }
            case TraversalStrategyProxy<?> strategy -> buildStrategy(strategy);
            // Steps modify predicates and collections, and the next attempt of a transaction uses the bytecode again.
            case P<?> predicate -> predicate.clone();
            case List<?> items -> buildItems(items, new ArrayList<>(items.size()));
            case Set<?> items -> buildItems(items, new LinkedHashSet<>());
            case Map<?, ?> map -> {
                Map<@Nullable Object, @Nullable Object> copy = LinkedHashMap.newLinkedHashMap(map.size());
                map.forEach((key, value) -> copy.put(buildArgument(key), buildArgument(value)));
                yield copy;
            }
            case null, default -> SuspectMap.isSuspect(argument) ? new SuspectMap(Map.of()) : argument;
        };
    }

    private static Collection<?> buildItems(Collection<?> items, Collection<@Nullable Object> copy) {
        items.forEach(item -> copy.add(buildArgument(item)));
        return copy;
    }

    /** A strategy class has a static {@code instance()} if it needs no options, and {@code create()} if it takes any. */
    private static Object buildStrategy(TraversalStrategyProxy<?> strategy) {
        Configuration arguments = strategy.getConfiguration();
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        arguments.getKeys().forEachRemaining(key -> values.put(key, buildArgument(arguments.getProperty(key))));
        values.values().removeIf(Objects::isNull);
        for (Object value : values.values()) {
            if (value instanceof Traversal.Admin<?, ?> criterion) {
                criterion.getBytecode().addSource(CRITERION_MARKER);
            }
        }
        Configuration options = AllowedClasses.createConfiguration(values);
        Class<?> type = strategy.getStrategyClass();
        try {
            return options.isEmpty()
                            && Arrays.stream(type.getMethods())
                                    .anyMatch(method -> method.getName().equals("instance"))
                    ? invokeMethod(type.getSimpleName(), type.getMethod("instance"), null)
                    : invokeMethod(type.getSimpleName(), type.getMethod("create", Configuration.class), null, options);
        } catch (NoSuchMethodException e) {
            throw StratagraphException.invalidRequest(type.getSimpleName() + " cannot be created with these options");
        }
    }

    private static Object invokeMethod(
            String name, Method method, @Nullable Object receiver, @Nullable Object... arguments) {
        try {
            return method.invoke(receiver, arguments);
        } catch (InvocationTargetException e) {
            if (e.getTargetException() instanceof Error error) {
                throw error;
            }
            throw e.getTargetException() instanceof StratagraphException failure
                    ? failure
                    : StratagraphException.invalidRequest("invalid use of %s(): %s"
                            .formatted(name, e.getTargetException().getMessage()));
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot call the public method=" + method, e);
        }
    }
}
