package io.stratagraph.query.plan;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.query.plan.value.EvaluationException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.PBiPredicate;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.jspecify.annotations.Nullable;

/**
 * A conjunction of {@code has}, {@code hasLabel}, {@code hasId} and {@code hasNot} steps. Storage evaluates the labels
 * and the filters, and the front server the rest, which is called the residual.
 *
 * @param labels the accepted labels; empty accepts all
 * @param ids the accepted ids as strings and longs; null accepts all
 */
public record ElementFilter(
        List<String> labels,
        List<PropertyFilter> filters,
        @Nullable Set<Object> ids,
        List<P<Object>> idTests,
        List<KeyTest> keyTests) {
    public static final ElementFilter ALL = ofPushdown(List.of(), List.of());
    public static final ElementFilter NONE = ALL.withIds(Set.of());

    /** Some value of {@code key} satisfies {@code predicate}; with a null predicate, the key has no value. */
    public record KeyTest(String key, @Nullable P<Object> predicate) {
        boolean testValues(Stream<Object> values) {
            return predicate == null
                    ? values.findAny().isEmpty()
                    : values.anyMatch(value -> testSafely(predicate, value));
        }
    }

    public static ElementFilter ofPushdown(List<String> labels, List<PropertyFilter> filters) {
        return new ElementFilter(labels, filters, null, List.of(), List.of());
    }

    /** Returns the filter that passes the vertices which {@code terms} passes. It is all residual. */
    public static ElementFilter ofTerms(TermFilter terms) {
        PBiPredicate<Object, Object> test = TermTest.INSTANCE;
        return new ElementFilter(
                List.of(), List.of(), null, List.of(), List.of(new KeyTest(terms.getKey(), new P<>(test, terms))));
    }

    /** Its operand is a {@link TermFilter}, so that the plans of equal queries are equal. */
    private enum TermTest implements PBiPredicate<Object, Object> {
        INSTANCE;

        @Override
        public boolean test(Object value, Object terms) {
            return ((TermFilter) terms).testValue(value);
        }
    }

    public ElementFilter withIds(@Nullable Set<Object> newIds) {
        return new ElementFilter(labels, filters, newIds, idTests, keyTests);
    }

    public ElementFilter getResidual() {
        return new ElementFilter(List.of(), List.of(), ids, idTests, keyTests);
    }

    /** Returns the filter that passes what both this one and {@code other} pass. */
    public ElementFilter intersect(ElementFilter other) {
        if (isEmpty()) {
            return other;
        }
        List<String> commonLabels = labels.isEmpty() ? other.labels : labels;
        if (!labels.isEmpty() && !other.labels.isEmpty()) {
            commonLabels =
                    labels.stream().filter(Set.copyOf(other.labels)::contains).toList();
            if (commonLabels.isEmpty()) {
                return NONE;
            }
        }
        Set<Object> commonIds = ids == null ? other.ids : ids;
        if (ids != null && other.ids != null) {
            commonIds = new LinkedHashSet<>(ids);
            commonIds.retainAll(other.ids);
        }
        return new ElementFilter(
                commonLabels,
                Plans.concatenate(filters, other.filters),
                commonIds,
                Plans.concatenate(idTests, other.idTests),
                Plans.concatenate(keyTests, other.keyTests));
    }

    /** Returns the accepted ids if the filter tests nothing else. */
    public @Nullable Set<Object> findExactIds() {
        return needsRecord() || !idTests.isEmpty() ? null : ids;
    }

    public boolean testsIds() {
        return ids != null || !idTests.isEmpty();
    }

    /** Returns whether testing a vertex takes its record. */
    public boolean needsRecord() {
        return !labels.isEmpty() || !filters.isEmpty() || !keyTests.isEmpty();
    }

    public boolean isEmpty() {
        return !needsRecord() && !testsIds();
    }

    /** Returns the property keys that the filter tests. */
    public KeyDemand getTestedKeys() {
        if (filters.isEmpty() && keyTests.isEmpty()) {
            return KeyDemand.NONE;
        }
        Set<String> keys = new LinkedHashSet<>();
        filters.forEach(filter -> keys.add(filter.key()));
        keyTests.forEach(test -> keys.add(test.key));
        return new KeyDemand(true, List.copyOf(keys));
    }

    public boolean testId(Element element) {
        return !testsIds() || testIdValue(element.id());
    }

    /** Evaluates everything on {@code vertex}. */
    public boolean testVertex(VertexRecord vertex) {
        return (labels.isEmpty() || labels.contains(vertex.label()))
                && filters.stream().allMatch(filter -> filter.test(vertex))
                && testKeys(vertex)
                && testIdValue(vertex.id().toValue());
    }

    private boolean testIdValue(Object id) {
        for (P<Object> predicate : idTests) {
            if (!testSafely(predicate, id)) {
                return false;
            }
        }
        return ids == null || ids.contains(id);
    }

    /** Evaluates the {@code keyTests} on {@code vertex}. */
    public boolean testKeys(VertexRecord vertex) {
        for (KeyTest test : keyTests) {
            if (!test.testValues(vertex.getValues(test.key).stream().map(PropertyValue::value))) {
                return false;
            }
        }
        return true;
    }

    /** Evaluates everything but the id on {@code edge}. */
    public boolean testEdge(EdgeRecord edge) {
        for (PropertyFilter filter : filters) {
            if (!filter.test(edge)) {
                return false;
            }
        }
        if (!labels.isEmpty() && !labels.contains(edge.key().label())) {
            return false;
        }
        for (KeyTest test : keyTests) {
            if (!test.testValues(Stream.ofNullable(edge.properties().get(test.key)))) {
                return false;
            }
        }
        return true;
    }

    private static boolean testSafely(P<Object> predicate, Object value) {
        try {
            return predicate.test(value);
        } catch (RuntimeException e) {
            throw EvaluationException.convert(e);
        }
    }
}
