package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;
import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementTemplate;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.AddEdge;
import io.stratagraph.query.plan.PlanNode.AddToSet;
import io.stratagraph.query.plan.PlanNode.AddVertex;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Drop;
import io.stratagraph.query.plan.PlanNode.DropProperties;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.MergeEdge;
import io.stratagraph.query.plan.PlanNode.MergeVertex;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.SetProperties;
import io.stratagraph.query.plan.PlanNode.SetProperty;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.MergeMaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.jspecify.annotations.Nullable;

/** Translates one mutating step with its modulators. Accepts single and set cardinality, and literals that are scalars. */
final class WriteBuilder {
    /** An {@link ElementTemplate} under construction. Each token and property has at most one value. */
    private static final class TemplateDraft {
        final Map<Object, Object> entries = new LinkedHashMap<>();

        void putEntry(@Nullable Object key, @Nullable Object value) {
            Object converted;
            if (key == T.id) {
                requireSupport(
                        value instanceof String || value instanceof Long || value instanceof Integer,
                        "an id is neither a string nor an integer");
                converted = Arguments.toVertexId(value);
            } else {
                converted = key == T.label ? Arguments.toKey(value) : Arguments.toScalar(value);
            }
            Object previous = entries.put(key == T.id || key == T.label ? key : Arguments.toKey(key), converted);
            requireSupport(previous == null || previous.equals(converted), "a key has two values");
        }

        void putEntries(@Nullable Object map) {
            if (map != null) {
                Map<?, ?> additions = requireType(map, Map.class);
                additions.forEach(this::putEntry);
            }
        }

        ElementTemplate toTemplate() {
            Map<String, Object> properties = new LinkedHashMap<>();
            entries.forEach((key, value) -> {
                if (key instanceof String name) {
                    properties.put(name, value);
                }
            });
            return new ElementTemplate((ElementId) entries.get(T.id), (String) entries.get(T.label), properties);
        }
    }

    private final PlanBuilder builder;
    private final StepCursor steps;
    private final TemplateDraft created = new TemplateDraft();
    private final List<String> computedKeys = new ArrayList<>();
    private final List<List<PlanNode>> operands = new ArrayList<>();

    WriteBuilder(PlanBuilder builder) {
        this.builder = builder;
        this.steps = builder.steps;
    }

    void addStep(Instruction step) {
        switch (step.getOperator()) {
            case "addV", "addE" -> addElement(step);
            case "property" -> addSetProperty(step.getArguments());
            case "drop" -> {
                Arguments.requireCount(step.getArguments(), 0);
                builder.nodes.add(new Drop());
            }
            case "properties" -> {
                requireSupport(steps.nextIf("drop") != null, "no drop() follows it");
                builder.nodes.add(new DropProperties(Arguments.toKeys(step.getArguments())));
            }
            default -> addMerge(step);
        }
    }

    private void addElement(Instruction step) {
        boolean isEdge = step.getOperator().equals("addE");
        if (isEdge || step.getArguments().length > 0) {
            created.putEntry(T.label, Arguments.getOnlyArgument(step));
        }
        Map<String, List<PlanNode>> endpoints = new HashMap<>();
        List<PlanNode> labels = new ArrayList<>();
        List<AddToSet> setWrites = new ArrayList<>();
        for (String name = steps.peekName(); ; name = steps.peekName()) {
            if (name.equals("property")) {
                Object[] arguments = steps.next().getArguments();
                if (!isEdge && hasSetCardinality(arguments)) {
                    setWrites.add(translateSetWrite(arguments));
                } else {
                    foldProperty(arguments);
                }
            } else if (name.equals("as")) {
                labels.add(new Label(Arguments.toNonEmptyKeys(steps.next().getArguments())));
            } else if (isEdge && (name.equals("from") || name.equals("to")) && !endpoints.containsKey(name)) {
                endpoints.put(name, buildEndpoint(Arguments.getOnlyArgument(steps.next())));
            } else {
                break;
            }
        }
        if (isEdge) {
            requireSupport(endpoints.size() == 2 || !builder.isAtStart(), "an endpoint is missing");
            operands.add(endpoints.getOrDefault("from", List.of()));
            operands.add(endpoints.getOrDefault("to", List.of()));
        }
        ElementTemplate template = created.toTemplate();
        builder.nodes.add(
                isEdge
                        ? new AddEdge(template, computedKeys, operands)
                        : new AddVertex(template, computedKeys, operands));
        requireSupport(
                setWrites.stream()
                        .map(AddToSet::key)
                        .noneMatch(key -> created.entries.containsKey(key) || computedKeys.contains(key)),
                "a key has two cardinalities");
        builder.nodes.addAll(labels);
        builder.nodes.addAll(setWrites);
    }

    private static boolean hasSetCardinality(Object[] arguments) {
        return arguments.length == 3 && arguments[0] == Cardinality.set;
    }

    /** A computed value could make one set grow with every row, at a cost per row that grows with it. */
    private static AddToSet translateSetWrite(Object[] arguments) {
        return new AddToSet(Arguments.toKey(arguments[1]), Arguments.toScalar(arguments[2]));
    }

    private List<PlanNode> buildEndpoint(Object argument) {
        return switch (argument) {
            case String label -> List.of(new Select(label, Pop.last, false));
            case Vertex vertex -> builder.createLookup(List.of(vertex));
            default -> builder.buildOperand(argument);
        };
    }

    /** As in TinkerPop, the value of a property that directly follows is computed from the input of the adding step. */
    private void foldProperty(Object[] arguments) {
        int keyIndex = getKeyIndex(arguments);
        Object key = arguments[keyIndex];
        Object value = arguments[keyIndex + 1];
        // TinkerPop gives a repeated key of a new vertex list cardinality.
        requireSupport(!created.entries.containsKey(key) && !computedKeys.contains(key), "a key is repeated");
        if (value instanceof Bytecode) {
            requireSupport(keyIndex == 0 && !builder.isAtStart(), "a computed property has a cardinality or no input");
            computedKeys.add(Arguments.toKey(key));
            operands.add(builder.buildOperand(value));
        } else {
            created.putEntry(key, value);
        }
    }

    private void addSetProperty(Object[] arguments) {
        if (hasSetCardinality(arguments)) {
            builder.nodes.add(translateSetWrite(arguments));
            return;
        }
        if (arguments.length == 1 && arguments[0] instanceof Map<?, ?> map) {
            Map<String, Object> properties = new LinkedHashMap<>();
            map.forEach((key, value) -> properties.put(Arguments.toKey(key), Arguments.toScalar(value)));
            builder.nodes.add(new SetProperties(properties));
            return;
        }
        int keyIndex = getKeyIndex(arguments);
        Object value = arguments[keyIndex + 1];
        List<PlanNode> operand = value instanceof Bytecode
                ? builder.buildOperand(value)
                : List.of(ValueSteps.createConstant(Arguments.toScalar(value)));
        builder.nodes.add(new SetProperty(Arguments.toKey(arguments[keyIndex]), List.of(operand), keyIndex > 0));
    }

    /** Returns the index of the key in {@code property([single,] key, value)}. */
    private static int getKeyIndex(Object[] arguments) {
        int keyIndex = arguments.length > 0 && arguments[0] == Cardinality.single ? 1 : 0;
        requireSupport(
                arguments.length == keyIndex + 2,
                "a property has a map, meta-properties or another cardinality than single");
        return keyIndex;
    }

    private void addMerge(Instruction step) {
        boolean isEdge = step.getOperator().equals("mergeE");
        Map<Merge, Object> options = takeOptions();
        Object argument = step.getArguments().length == 0 ? new Bytecode() : Arguments.getOnlyArgument(step);
        if (!(argument instanceof Map<?, ?> searchMap)
                || options.get(Merge.onCreate) instanceof Bytecode
                || options.get(Merge.onMatch) instanceof Bytecode
                || (isEdge && searchMap.containsKey(T.id))) {
            addComputedMerge(isEdge, argument, options);
            return;
        }
        searchMap.forEach((key, value) -> {
            if (!(isEdge && (key == Direction.OUT || key == Direction.IN))) {
                created.putEntry(key, value);
            }
        });
        ElementTemplate search = created.toTemplate();
        search.properties()
                .forEach((key, value) -> requireType(PropertyFilters.tryTranslate(key, value), PropertyFilter.class));

        created.putEntries(options.remove(Merge.onCreate));
        TemplateDraft changes = new TemplateDraft();
        changes.putEntries(options.remove(Merge.onMatch));
        ElementTemplate onMatch = changes.toTemplate();
        requireSupport(onMatch.id() == null && onMatch.label() == null, "onMatch sets a token");
        if (isEdge) {
            operands.add(buildMergeEndpoint(searchMap.get(Direction.OUT), Merge.outV, options));
            operands.add(buildMergeEndpoint(searchMap.get(Direction.IN), Merge.inV, options));

            builder.nodes.add(new MergeEdge(search, created.toTemplate(), onMatch.properties(), operands));
        } else {
            requireSupport(options.isEmpty(), "it has an endpoint option");
            builder.nodes.add(new MergeVertex(search, created.toTemplate(), onMatch.properties()));
            if (search.id() != null) {
                builder.compiler.literalIds.add(search.id());
            }
        }
    }

    private Map<Merge, Object> takeOptions() {
        Map<Merge, Object> options = new EnumMap<>(Merge.class);
        for (Instruction option = steps.nextIf("option"); option != null; option = steps.nextIf("option")) {
            Object[] arguments = option.getArguments();
            Arguments.requireCount(arguments, 2);
            requireSupport(
                    options.put(requireType(arguments[0], Merge.class), requireType(arguments[1], Object.class))
                            == null,
                    "an option is repeated");
        }
        return options;
    }

    private void addComputedMerge(boolean isEdge, Object search, Map<Merge, Object> options) {
        requireSupport(
                builder.compiler.features.getPathMode() != PathMode.FULL,
                "it has a computed map, and the query reads paths");
        requireSupport(
                isEdge || !(options.containsKey(Merge.outV) || options.containsKey(Merge.inV)),
                "it has an endpoint option");
        // TinkerPop refuses a wrong literal whether or not a traverser reaches the step.
        try {
            options.forEach((option, argument) -> {
                if (argument instanceof Map<?, ?> map && (option == Merge.onCreate || option == Merge.onMatch)) {
                    MergeMaps.checkMap(map, isEdge, option == Merge.onMatch);
                }
            });
            if (search instanceof Map<?, ?> map) {
                MergeMaps.checkMap(map, isEdge, false);
                MergeMaps.combineMaps(
                        map, options.get(Merge.onCreate) instanceof Map<?, ?> onCreate ? onCreate : Map.of());
            }
        } catch (EvaluationException _) {
            throw new UnsupportedStepException("a literal map is not legal");
        }
        Map<Merge, List<PlanNode>> plans = new EnumMap<>(Merge.class);
        options.forEach((option, argument) -> plans.put(option, buildMapOperand(argument)));
        builder.nodes.add(new ComputedMerge(
                isEdge,
                search instanceof Map,
                buildMapOperand(search),
                plans.get(Merge.onCreate),
                plans.get(Merge.onMatch),
                plans.get(Merge.outV),
                plans.get(Merge.inV)));
    }

    private List<PlanNode> buildMapOperand(Object argument) {
        return argument instanceof Bytecode
                ? builder.buildOperand(argument)
                : List.of(ValueSteps.createConstant(Arguments.toLiteral(requireType(argument, Map.class))));
    }

    private List<PlanNode> buildMergeEndpoint(@Nullable Object value, Merge token, Map<Merge, Object> options) {
        return value == token
                ? builder.buildOperand(options.get(token))
                : builder.createLookup(Collections.singleton(value));
    }
}
