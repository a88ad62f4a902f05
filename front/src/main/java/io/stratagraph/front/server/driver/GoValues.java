package io.stratagraph.front.server.driver;

import io.stratagraph.model.StratagraphException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.DT;
import org.apache.tinkerpop.gremlin.process.traversal.GType;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** Replaces the GraphBinary values for which the Go driver closes its connection, or panics where no application can recover. */
final class GoValues {
    private GoValues() {}

    /** Converts {@code value} itself, and none of its parts. */
    static @Nullable Object toReadableValue(@Nullable Object value) {
        return switch (value) {
            case Graph _ ->
                throw StratagraphException.invalidRequest(
                        "the Go driver cannot read the result of subgraph(); return its edges");
            case T _, Direction _, DT _, GType _, Duration _, OffsetDateTime _ -> value;
            case Enum<?> token -> token.name();
            case Tree<?> _, Character _, InetAddress _, TemporalAmount _, TemporalAccessor _ ->
                JavaScriptValues.toReadableValue(value);
            case Set<?> items
            when !(items instanceof BulkSet)
                    && items.stream().filter(GoValues::isUncomparable).limit(2).count() == 2 -> new ArrayList<>(items);
            case null, default -> value;
        };
    }

    /** The driver compares the items of a set with {@code ==}, which panics for two slices or two maps. */
    private static boolean isUncomparable(@Nullable Object item) {
        return item instanceof Collection
                || item instanceof Map
                || item instanceof Map.Entry
                || item instanceof ByteBuffer;
    }
}
