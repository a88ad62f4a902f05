package io.stratagraph.model.query;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.VertexRecord;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The condition of {@code g.call('search')}: one value of {@code key} matches alone. Immutable; the operand is parsed once. */
public final class TermFilter {
    public static final String CIDR_MODE = "cidr";

    public static final Codec<TermFilter> CODEC = Codec.of(
            (writer, filter) -> {
                writer.writeString(filter.key);
                writer.writeString(filter.mode);
                writer.writeString(filter.operand);
            },
            reader -> new TermFilter(reader.readString(), reader.readString(), reader.readString()));

    private final String key;
    private final String mode;
    private final String operand;
    private final Predicate<String> matcher;

    /** Throws {@code INVALID_REQUEST} if {@code operand} is invalid for {@code mode}. */
    public TermFilter(String key, String mode, String operand) {
        this(
                key,
                mode,
                operand,
                mode.equals(CIDR_MODE) ? IpNetwork.parseCidr(operand) : new WordMatcher(mode, operand));
    }

    private TermFilter(String key, String mode, String operand, Predicate<String> matcher) {
        this.key = key;
        this.mode = mode;
        this.operand = operand;
        this.matcher = matcher;
    }

    /** Returns a copy that tests values with {@code replacement}. */
    TermFilter withMatcher(Predicate<String> replacement) {
        return new TermFilter(key, mode, operand, replacement);
    }

    public String getKey() {
        return key;
    }

    /** Returns the parameters of the search, apart from its label. */
    public Map<String, String> toParameters() {
        return Map.of("property", key, mode, operand);
    }

    /** Returns an {@link IpNetwork} or a {@link WordMatcher}. */
    public Predicate<String> getMatcher() {
        return matcher;
    }

    public boolean testValue(Object value) {
        return value instanceof String text && matcher.test(text);
    }

    public boolean testVertex(VertexRecord vertex) {
        return vertex.getValues(key).stream().anyMatch(property -> testValue(property.value()));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TermFilter filter
                && key.equals(filter.key)
                && mode.equals(filter.mode)
                && operand.equals(filter.operand);
    }

    @Override
    public int hashCode() {
        return Objects.hash(key, mode, operand);
    }

    @Override
    public String toString() {
        return "TermFilter[key=%s, mode=%s, operand=%s]".formatted(key, mode, operand);
    }
}
