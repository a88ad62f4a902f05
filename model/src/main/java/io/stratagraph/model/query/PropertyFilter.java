package io.stratagraph.model.query;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.Collection;
import java.util.List;

/**
 * One {@code has(key, predicate)}: some value of {@code key} satisfies all {@code predicates}. {@code between} is two
 * predicates in one filter, and two {@code has} steps on one key are two filters.
 */
public record PropertyFilter(String key, List<ValuePredicate> predicates) {
    private static final int MAX_SMALL_MEMBER_COUNT = 1_024;

    public static PropertyFilter of(String key, Operator operator, Object operand) {
        return new PropertyFilter(key, List.of(new ValuePredicate(operator, operand)));
    }

    /** Returns whether one of {@code filters} {@link #isLarge}. */
    public static boolean hasLargeFilter(List<PropertyFilter> filters) {
        for (int index = 0; index < filters.size(); index++) {
            if (filters.get(index).isLarge()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether sending and hashing the operands for each read would cost more than the read. */
    public boolean isLarge() {
        for (int index = 0; index < predicates.size(); index++) {
            if (predicates.get(index).operand() instanceof Collection<?> members
                    && members.size() > MAX_SMALL_MEMBER_COUNT) {
                return true;
            }
        }
        return false;
    }

    public boolean testValue(Object value) {
        for (int index = 0; index < predicates.size(); index++) {
            if (!predicates.get(index).test(value)) {
                return false;
            }
        }
        return true;
    }

    /** Tests the encoded list of a vertex's values of {@code key}, and decodes no more of it than needed. */
    public boolean testEncodedValues(ByteReader values) {
        for (int remaining = values.readVarInt(); remaining > 0; remaining--) {
            if (testValue(PropertyValue.readValue(values))) {
                return true;
            }
        }
        return false;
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
