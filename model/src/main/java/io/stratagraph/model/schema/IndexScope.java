package io.stratagraph.model.schema;

import java.util.List;

/**
 * The elements and properties that an index covers. Indexes with equal scopes are versions of one another.
 *
 * @param label {@link IndexDefinition#ANY_LABEL} for all labels
 * @param properties the components of a composite index, in the order of its keys, or else one property
 */
public record IndexScope(ElementType element, String label, List<String> properties) {
    public static IndexScope ofVertexProperty(String label, String property) {
        return new IndexScope(ElementType.VERTEX, label, List.of(property));
    }

    public boolean isComposite() {
        return properties.size() > 1;
    }

    /** Returns whether it is one property of vertices, the only scope before feature version 4. */
    public boolean isVertexProperty() {
        return element == ElementType.VERTEX && !isComposite();
    }

    /** Returns {@code label.property} or {@code label.(first, second)}, with an asterisk for any label, and after "edge" for edges. */
    public String getName() {
        return (element == ElementType.EDGE ? "edge " : "") + (label.isEmpty() ? "*" : label) + "."
                + formatComponents(properties);
    }

    static String formatComponents(List<String> names) {
        return names.size() == 1 ? names.getFirst() : "(" + String.join(", ", names) + ")";
    }
}
