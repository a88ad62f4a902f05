package io.stratagraph.model.query;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.List;

/**
 * One {@code has(key, predicate)}: some value of {@code key} satisfies all {@code predicates}. {@code between} is two
 * predicates in one filter, and two {@code has} steps on one key are two filters.
 */
public record PropertyFilter(String key, List<ValuePredicate> predicates) {
    public static PropertyFilter of(String key, Operator operator, Object operand) {
        return new PropertyFilter(key, List.of(new ValuePredicate(operator, operand)));
    }

    public boolean testValue(Object value) {
        for (ValuePredicate predicate : predicates) {
            if (!predicate.test(value)) {
                return false;
            }
        }
        return true;
    }

    public boolean test(VertexRecord vertex) {
        for (PropertyValue property : vertex.getValues(key)) {
            if (testValue(property.value())) {
                return true;
            }
        }
        return false;
    }

    public boolean test(EdgeRecord edge) {
        Object value = edge.properties().get(key);
        return value != null && testValue(value);
    }
}
