package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.Dates;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.process.traversal.GType;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AsDateStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AsNumberStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AsStringGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AsStringLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ConjoinStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SubgraphStep;
import org.apache.tinkerpop.gremlin.structure.Edge;

/** Converts the input of each conversion step to a form that TinkerPop converts without loss. */
final class ConversionRewriter {
    private ConversionRewriter() {}

    static void rewriteStep(Step<?, ?> step) {
        switch (step) {
            case AsNumberStep<?> _ -> {
                GType targetType = (GType) Steps.readArgument(step, "typeToken");
                convertInput(step, "exact number", value -> ExactNumbers.prepareConversion(value, targetType));
            }
            case AsDateStep<?> _ ->
                convertInput(step, "strict date", value -> value instanceof String text ? Dates.parse(text) : value);
            case AsStringGlobalStep<?, ?> _, AsStringLocalStep<?, ?> _ ->
                convertInput(step, "ISO dates", ConversionRewriter::convertDates);
            case ConjoinStep<?> conjoin ->
                Steps.replaceStep(
                        step,
                        input -> List.of(
                                joinItems(conjoin.convertTraverserToCollection(input), conjoin.getDelimiter())));
            case SubgraphStep _ -> convertInput(step, "edges only", ConversionRewriter::requireEdge);
            default -> {}
        }
    }

    private static void convertInput(Step<?, ?> step, String description, UnaryOperator<Object> conversion) {
        Steps.adaptInput(
                step,
                description,
                input -> input.get() == null ? input : Steps.substituteValue(input, conversion.apply(input.get())));
    }

    private static Edge requireEdge(Object value) {
        if (value instanceof Edge edge) {
            return edge;
        }
        throw StratagraphException.invalidRequest("subgraph() takes edges; precede it with outE(), inE() or bothE()");
    }

    /** TinkerPop returns null instead of an empty string if {@code items} has only nulls. */
    private static String joinItems(Collection<?> items, String delimiter) {
        return items.stream()
                .filter(Objects::nonNull)
                .map(item -> convertDates(item).toString())
                .collect(Collectors.joining(delimiter));
    }

    /** {@link Date#toString} drops the milliseconds and depends on the server's time zone. */
    static Object convertDates(Object value) {
        return CanonicalValues.isCanonical(value)
                ? value
                : CanonicalValues.mapScalars(
                        value, scalar -> scalar instanceof Date ? Dates.toOffsetDateTime(scalar) : scalar);
    }
}
