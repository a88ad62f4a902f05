package io.stratagraph.query.language;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.DT;
import org.apache.tinkerpop.gremlin.process.traversal.GType;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Pick;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.SackFunctions;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.WithOptions;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.jspecify.annotations.Nullable;

/** The named constants of gremlin-lang, with and without their qualifiers. */
final class ScriptConstants {
    private static final Map<String, Object> CONSTANTS = new HashMap<>();

    static {
        for (GType type : GType.values()) {
            addConstant("GType", type.name(), type);
            addConstant("GType", type.name().toLowerCase(Locale.ROOT), type);
        }
        addConstant("GType", "bigDecimal", GType.BIGDECIMAL);
        addConstant("GType", "bigInt", GType.BIGINT);
        // Later entries take over the unqualified names: "list" and "set" are cardinalities.
        addEnums(T.values(), Scope.values(), Order.values(), Direction.values(), Column.values(), Pop.values());
        addEnums(Operator.values(), Pick.values(), DT.values(), Merge.values());
        addEnums(SackFunctions.Barrier.values(), VertexProperty.Cardinality.values());
        addConstant("Direction", "from", Direction.OUT);
        addConstant("Direction", "to", Direction.IN);
        CONSTANTS.putAll(Map.of("true", true, "false", false, "NaN", Double.NaN, "Infinity", Double.POSITIVE_INFINITY));
        Map.<String, Object>of(
                        "tokens", WithOptions.tokens,
                        "none", WithOptions.none,
                        "ids", WithOptions.ids,
                        "labels", WithOptions.labels,
                        "keys", WithOptions.keys,
                        "values", WithOptions.values,
                        "all", WithOptions.all,
                        "indexer", WithOptions.indexer,
                        "list", WithOptions.list,
                        "map", WithOptions.map)
                .forEach((name, value) -> CONSTANTS.put("WithOptions." + name, value));
    }

    private ScriptConstants() {}

    static @Nullable Object find(String name) {
        return CONSTANTS.get(name);
    }

    private static void addEnums(Enum<?>[]... enums) {
        for (Enum<?>[] constants : enums) {
            for (Enum<?> constant : constants) {
                addConstant(constant.getDeclaringClass().getSimpleName(), constant.name(), constant);
            }
        }
    }

    private static void addConstant(String qualifier, String name, Object value) {
        CONSTANTS.put(name, value);
        CONSTANTS.put(qualifier + "." + name, value);
    }
}
