package io.stratagraph.front.server.wire;

import io.stratagraph.front.query.AllowedClasses;
import io.stratagraph.front.query.Predicates;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.TextP;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.shaded.jackson.core.JsonParser;
import org.apache.tinkerpop.shaded.jackson.core.JsonToken;
import org.apache.tinkerpop.shaded.jackson.databind.DeserializationContext;
import org.apache.tinkerpop.shaded.jackson.databind.deser.std.StdDeserializer;
import org.apache.tinkerpop.shaded.jackson.databind.module.SimpleModule;
import org.jspecify.annotations.Nullable;

/** Replaces the GraphSON deserializers that load a class, call a method or resolve a host by a client's name. */
final class RestrictedGraphSonModule extends SimpleModule {
    private static final Set<String> LIST_PREDICATES = Set.of("and", "or", "between", "inside", "outside");

    @SuppressWarnings({"unchecked", "rawtypes"})
    RestrictedGraphSonModule() {
        super("stratagraph-restrictions");
        registerReader(Class.class, (parser, _) -> AllowedClasses.findClass(parser.getText()));
        registerReader(InetAddress.class, (parser, _) -> InetAddress.ofLiteral(parser.getText()));
        registerReader(P.class, RestrictedGraphSonModule::readPredicate);
        registerReader((Class) TextP.class, RestrictedGraphSonModule::readPredicate);
        registerReader(TraversalStrategyProxy.class, (parser, context) -> readStrategy(parser, context, null));
        for (Class strategy : AllowedClasses.STRATEGIES) {
            registerReader(strategy, (parser, context) -> readStrategy(parser, context, strategy.getName()));
        }
    }

    /** Drivers of 3.8 send a class name and a map of options; those of 3.7 send only the options. */
    private static TraversalStrategyProxy<?> readStrategy(
            JsonParser parser, DeserializationContext context, @Nullable String taggedName) throws IOException {
        Map<String, @Nullable Object> members = readMembers(parser, context);
        Object className = members.remove("fqcn");
        Map<?, ?> options = members.get("conf") instanceof Map<?, ?> map ? map : members;
        return AllowedClasses.createStrategy(String.valueOf(taggedName != null ? taggedName : className), options);
    }

    private static P<?> readPredicate(JsonParser parser, DeserializationContext context) throws IOException {
        Map<String, @Nullable Object> members = readMembers(parser, context);
        String name = String.valueOf(members.get("predicate"));
        Object value = members.get("value");
        boolean hasOperandList = LIST_PREDICATES.contains(name) && value instanceof List;
        return Predicates.create(
                name, hasOperandList ? new ArrayList<>((List<?>) value) : Collections.singletonList(value));
    }

    private static Map<String, @Nullable Object> readMembers(JsonParser parser, DeserializationContext context)
            throws IOException {
        Map<String, @Nullable Object> members = new HashMap<>();
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            String name = parser.currentName();
            members.put(name, readMember(parser, context));
        }
        return members;
    }

    private static @Nullable Object readMember(JsonParser parser, DeserializationContext context) throws IOException {
        if (parser.nextToken() != JsonToken.START_ARRAY) {
            return readValue(parser, context);
        }
        List<@Nullable Object> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            items.add(readValue(parser, context));
        }
        return items;
    }

    private static @Nullable Object readValue(JsonParser parser, DeserializationContext context) throws IOException {
        return parser.currentToken() == JsonToken.VALUE_NULL ? null : context.readValue(parser, Object.class);
    }

    private <T> void registerReader(Class<T> type, ValueReader<T> reader) {
        addDeserializer(type, new StdDeserializer<T>(type) {
            @Override
            public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                return reader.read(parser, context);
            }

            @Override
            public boolean isCachable() {
                return true;
            }
        });
    }

    private interface ValueReader<T> {
        T read(JsonParser parser, DeserializationContext context) throws IOException;
    }
}
