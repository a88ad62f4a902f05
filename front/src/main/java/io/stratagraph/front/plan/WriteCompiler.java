package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;
import static io.stratagraph.front.plan.DeclinedException.declineUnless;

import io.stratagraph.model.ElementId;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.jspecify.annotations.Nullable;

/** Compiles one mutating step with its modulators. Accepts scalar values with single cardinality. */
final class WriteCompiler {
    private final TraversalCompiler compiler;
    private final StepCursor steps;

    WriteCompiler(TraversalCompiler compiler, StepCursor steps) {
        this.compiler = compiler;
        this.steps = steps;
    }

    Stage compileStep(Instruction step) {
        return switch (step.getOperator()) {
            case "addV" -> compileAddVertex(step);
            case "addE" -> compileAddEdge(step);
            case "property" -> compileSetProperty(step);
            default -> compileMerge(step);
        };
    }

    private Stage compileAddVertex(Instruction step) {
        ElementTemplate vertex = new ElementTemplate();
        if (step.getArguments().length > 0) {
            vertex.putEntry(T.label, StepCursor.getOnlyArgument(step));
        }
        while (steps.peekName().equals("property")) {
            foldProperty(steps.next(), vertex);
        }
        return WriteSteps.createAddVertex(vertex);
    }

    private Stage compileAddEdge(Instruction step) {
        ElementTemplate edge = new ElementTemplate();
        edge.putEntry(T.label, StepCursor.getOnlyArgument(step));
        Pipeline source = null;
        Pipeline target = null;
        while (true) {
            if (steps.peekName().equals("property")) {
                foldProperty(steps.next(), edge);
            } else if (source == null && steps.peekName().equals("from")) {
                source = compileEndpoint(StepCursor.getOnlyArgument(steps.next()));
            } else if (target == null && steps.peekName().equals("to")) {
                target = compileEndpoint(StepCursor.getOnlyArgument(steps.next()));
            } else {
                return WriteSteps.createAddEdge(
                        edge,
                        List.of(
                                source == null ? Pipeline.IDENTITY : source,
                                target == null ? Pipeline.IDENTITY : target));
            }
        }
    }

    private Pipeline compileEndpoint(Object argument) {
        return switch (argument) {
            case String label -> {
                declineUnless(compiler.tracksPaths(), "An endpoint names no step label");
                yield new Pipeline(List.of(PathSteps.createSelect(List.of(label), List.of(Pipeline.IDENTITY))));
            }
            case Vertex vertex -> compileVertexLookup(vertex);
            default -> compiler.compileReadingChild(argument, 1);
        };
    }

    private Pipeline compileVertexLookup(@Nullable Object vertexOrId) {
        List<ElementId> ids = List.of(StepCursor.toVertexId(vertexOrId));
        compiler.addLiteralIds(ids);
        return new Pipeline(List.of(
                VertexSteps.createLookup(ids), VertexSteps.createFilter(new ElementFilter(), KeyDemand.NONE, true)));
    }

    private Stage compileSetProperty(Instruction step) {
        Object[] arguments = step.getArguments();
        int keyIndex = getKeyIndex(arguments);
        String key = StepCursor.toKey(arguments[keyIndex]);
        Object value = arguments[keyIndex + 1];
        return value instanceof Bytecode
                ? WriteSteps.createSetProperty(key, compiler.compileReadingChild(value, 1))
                : WriteSteps.createSetProperty(key, Results.requireScalar(value));
    }

    private static void foldProperty(Instruction step, ElementTemplate element) {
        Object[] arguments = step.getArguments();
        int keyIndex = getKeyIndex(arguments);
        Object key = arguments[keyIndex];
        // TinkerPop gives a repeated key of a new vertex list cardinality.
        declineUnless(!element.properties.containsKey(key) && (key != T.id || element.id == null), "A key is repeated");
        declineUnless(key != T.label || element.label == null, "The label is repeated");
        element.putEntry(key, arguments[keyIndex + 1]);
    }

    /** Returns the index of the key in {@code property([single,] key, value)}. */
    private static int getKeyIndex(Object[] arguments) {
        int keyIndex = arguments.length > 0 && arguments[0] == Cardinality.single ? 1 : 0;
        declineUnless(arguments.length == keyIndex + 2, "property() has a map, meta-properties or another cardinality");
        return keyIndex;
    }

    private Stage compileMerge(Instruction step) {
        boolean isEdge = step.getOperator().equals("mergeE");
        Map<?, ?> searchMap = castOrDecline(StepCursor.getOnlyArgument(step), Map.class);
        ElementTemplate search = new ElementTemplate();
        ElementTemplate onCreate = new ElementTemplate();
        ElementTemplate onMatch = new ElementTemplate();
        searchMap.forEach((key, value) -> {
            if (!(isEdge && (key == Direction.OUT || key == Direction.IN))) {
                search.putEntry(key, value);
                onCreate.putEntry(key, value);
            }
        });
        Map<Merge, Object> options = new EnumMap<>(Merge.class);
        for (Instruction option = steps.nextIf("option"); option != null; option = steps.nextIf("option")) {
            Object[] arguments = option.getArguments();
            declineUnless(arguments.length == 2, "option() has a cardinality");
            Merge token = castOrDecline(arguments[0], Merge.class);
            declineUnless(
                    options.put(token, castOrDecline(arguments[1], Object.class)) == null, "An option is repeated");
        }
        putEntries(options.remove(Merge.onCreate), onCreate);
        putEntries(options.remove(Merge.onMatch), onMatch);
        declineUnless(onMatch.id == null && onMatch.label == null, "onMatch sets a token");
        if (!isEdge) {
            declineUnless(options.isEmpty(), "mergeV() has an endpoint option");
            return WriteSteps.createMergeVertex(search, onCreate, onMatch);
        }
        declineUnless(search.id == null, "mergeE() searches by id");
        // An edge value that an earlier step holds would not see the update.
        declineUnless(onMatch.properties.isEmpty() || !compiler.hasReadEdges(), "mergeE() updates an edge in use");
        compiler.markEdgesRead();
        List<Pipeline> endpoints = List.of(
                compileMergeEndpoint(searchMap.get(Direction.OUT), Merge.outV, options),
                compileMergeEndpoint(searchMap.get(Direction.IN), Merge.inV, options));
        return WriteSteps.createMergeEdge(search, onCreate, onMatch, endpoints);
    }

    private Pipeline compileMergeEndpoint(@Nullable Object value, Merge token, Map<Merge, Object> options) {
        return value == token ? compiler.compileReadingChild(options.get(token), 1) : compileVertexLookup(value);
    }

    private static void putEntries(@Nullable Object option, ElementTemplate element) {
        if (option != null) {
            Map<?, ?> entries = castOrDecline(option, Map.class);
            entries.forEach(element::putEntry);
        }
    }
}
