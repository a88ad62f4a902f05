package io.stratagraph.model.schema;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The value of an element in a composite index. It fits if no component has several values, and each value fits its type.
 *
 * @param components the values of each property of the index; empty where the element lacks it
 */
public record CompositeValue(List<List<Object>> components) {
    /** Returns every complete value that takes each component from the list at its position in {@code choices}. */
    public static List<CompositeValue> listCombinations(List<? extends Collection<?>> choices) {
        List<List<List<Object>>> prefixes = List.of(List.of());
        for (Collection<?> choice : choices) {
            prefixes = prefixes.stream()
                    .flatMap(prefix -> choice.stream()
                            .map(value -> Stream.concat(prefix.stream(), Stream.of(List.<Object>of(value)))
                                    .toList()))
                    .toList();
        }
        return prefixes.stream().map(CompositeValue::new).toList();
    }

    /** Returns whether no component is absent. Only such a value is unique. */
    public boolean isComplete() {
        return components.stream().noneMatch(List::isEmpty);
    }

    /** Returns the position of the first component that does not fit, or -1. */
    int findMismatch(List<IndexType> types) {
        for (int position = 0; position < components.size(); position++) {
            List<Object> values = components.get(position);
            if (values.size() > 1 || (values.size() == 1 && !types.get(position).fits(values.getFirst()))) {
                return position;
            }
        }
        return -1;
    }

    /** Returns the key, or the {@link IndexKeys#TYPE_MISMATCH} key if the value does not fit. */
    byte[] encodeKey(List<IndexType> types) {
        if (findMismatch(types) >= 0) {
            return IndexKeys.encodeTag(IndexKeys.TYPE_MISMATCH);
        }
        List<byte[]> keys = new ArrayList<>(components.size());
        for (int position = 0; position < components.size(); position++) {
            List<Object> values = components.get(position);
            keys.add(
                    values.isEmpty()
                            ? IndexKeys.encodeTag(IndexKeys.ABSENT)
                            : types.get(position).encodeKey(values.getFirst()));
        }
        return IndexKeys.encodeComposite(keys.size(), keys);
    }

    @Override
    public String toString() {
        return IndexScope.formatComponents(components.stream()
                .map(values -> values.size() == 1 ? values.getFirst().toString() : values.toString())
                .toList());
    }
}
