package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.ExactPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.util.Attachable;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceVertex;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the vertices and edges that a client has sent by those of the transaction, wherever they can become traversers. A sent
 * element has the properties that the client last saw, or none.
 */
public final class ElementAttacher {
    /** The steps and source options that may emit their arguments, or parts of them. */
    private static final Set<String> EMITTING_STEPS = Set.of(
            "inject", "constant", "withSideEffect", "withSack", "fold", "combine", "merge", "product", "disjunct");

    private final UnaryOperator<Element> replacement;

    private ElementAttacher(UnaryOperator<Element> replacement) {
        this.replacement = replacement;
    }

    /** Returns {@code bytecode}, which every attempt shares, or a copy with the elements of {@code graph}. */
    public static Bytecode attachElements(Bytecode bytecode, TransactionGraph graph) {
        List<Element> sentElements = new ArrayList<>();
        new ElementAttacher(element -> {
                    sentElements.add(element);
                    return element;
                })
                .replaceInTraversal(bytecode);
        if (sentElements.isEmpty()) {
            return bytecode;
        }
        Map<Object, Element> vertices = readElements(sentElements, Vertex.class, graph.getSearch()::getVertices);
        Map<Object, Element> edges = readElements(sentElements, Edge.class, graph.getSearch()::getEdges);
        return new ElementAttacher(element -> {
                    Element stored = (element instanceof Vertex ? vertices : edges)
                            .get(CanonicalValues.canonicalize(element.id()));
                    return stored == null ? replaceAbsentElement(element) : stored;
                })
                .replaceInTraversal(bytecode);
    }

    /** A reference has an id and a label, but no properties or edges, and refuses writes. */
    private static Element replaceAbsentElement(Element element) {
        if (element instanceof Vertex vertex) {
            return new ReferenceVertex(vertex);
        }
        throw StratagraphException.invalidRequest(
                "the request contains the edge with id=%s, which does not exist".formatted(element.id()));
    }

    /** Returns by id those of {@code sentElements} that have {@code type} and exist. */
    private static Map<Object, Element> readElements(
            List<Element> sentElements,
            Class<? extends Element> type,
            Function<List<?>, Iterator<? extends Element>> reader) {
        List<Element> selected = sentElements.stream().filter(type::isInstance).toList();
        Map<Object, Element> elements = new HashMap<>();
        if (!selected.isEmpty()) {
            reader.apply(selected)
                    .forEachRemaining(stored -> elements.put(CanonicalValues.canonicalize(stored.id()), stored));
        }
        return elements;
    }

    private Bytecode replaceInTraversal(Bytecode traversal) {
        Bytecode copy = traversal.clone();
        copy.getSourceInstructions().replaceAll(this::replaceInStep);
        copy.getStepInstructions().replaceAll(this::replaceInStep);
        return copy;
    }

    private Bytecode.Instruction replaceInStep(Bytecode.Instruction step) {
        boolean emitsArguments = EMITTING_STEPS.contains(step.getOperator());
        if (!emitsArguments && Arrays.stream(step.getArguments()).noneMatch(Bytecode.class::isInstance)) {
            return step;
        }
        // Bytecode converts the arguments that it is given, so they are set afterwards.
        Bytecode holder = new Bytecode();
        holder.addStep(step.getOperator(), new Object[step.getArguments().length]);
        Bytecode.Instruction copy = holder.getStepInstructions().getFirst();
        @Nullable Object[] arguments = copy.getArguments();
        for (int index = 0; index < arguments.length; index++) {
            Object argument = step.getArguments()[index];
            // TinkerPop attaches a direct argument of inject() itself.
            boolean isKept = !emitsArguments
                    || (argument instanceof Element && step.getOperator().equals("inject"));
            arguments[index] = argument instanceof Bytecode child
                    ? replaceInTraversal(child)
                    : isKept ? argument : replaceInValue(argument);
        }
        return copy;
    }

    private @Nullable Object replaceInValue(@Nullable Object value) {
        return switch (value) {
            case String _, Number _ -> value;
            case Vertex _, Edge _ -> value instanceof Attachable ? replacement.apply((Element) value) : value;
            case Set<?> items -> replaceItems(items, new LinkedHashSet<>());
            case List<?> items -> replaceItems(items, new ArrayList<>(items.size()));
            case Map<?, ?> map -> {
                Map<@Nullable Object, @Nullable Object> copy = LinkedHashMap.newLinkedHashMap(map.size());
                map.forEach((key, member) -> copy.put(replaceInValue(key), replaceInValue(member)));
                yield copy;
            }
            case Path path -> {
                Path copy = new ExactPath();
                path.forEach((item, labels) -> copy.extend(replaceInValue(item), labels));
                yield copy;
            }
            case null, default -> value;
        };
    }

    private Collection<?> replaceItems(Collection<?> items, Collection<@Nullable Object> copy) {
        items.forEach(item -> copy.add(replaceInValue(item)));
        return copy;
    }
}
