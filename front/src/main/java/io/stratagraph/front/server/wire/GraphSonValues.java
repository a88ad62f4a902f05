package io.stratagraph.front.server.wire;

import io.stratagraph.front.server.driver.WireDates;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.Dates;
import io.stratagraph.query.language.AllowedClasses;
import io.stratagraph.query.language.Predicates;
import io.stratagraph.query.language.SourceInstructions;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.DT;
import org.apache.tinkerpop.gremlin.process.traversal.GType;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Pick;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.SackFunctions;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.MutablePath;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedEdge;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedProperty;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedVertex;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedVertexProperty;
import org.jspecify.annotations.Nullable;

/** Creates the typed values of a GraphSON 3 request. The types are those that {@link GraphBinaryDecoder} accepts. */
final class GraphSonValues {
    private static final Set<String> STRATEGY_TYPES = AllowedClasses.STRATEGIES.stream()
            .map(strategy -> "g:" + strategy.getSimpleName())
            .collect(Collectors.toUnmodifiableSet());

    private GraphSonValues() {}

    /** Converts {@code content}, the decoded {@code @value} member, to {@code type}. A fraction is passed as its text. */
    static @Nullable Object createValue(String type, @Nullable Object content) {
        try {
            return WireDates.convertRequestValue(convertContent(type, content));
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw StratagraphException.invalidRequest("invalid value of type %s: %s".formatted(type, e.getMessage()));
        }
    }

    private static Object convertContent(String type, @Nullable Object content) {
        return switch (type) {
            case "gx:Byte" -> toInteger(content).byteValueExact();
            case "gx:Int16" -> toInteger(content).shortValueExact();
            case "g:Int32" -> toInteger(content).intValueExact();
            case "g:Int64" -> toInteger(content).longValueExact();
            case "gx:BigInteger" -> toInteger(content);
            case "g:Float" -> GraphSonNumbers.parseFloat(toText(content));
            case "g:Double" -> GraphSonNumbers.parseDouble(toText(content));
            case "gx:BigDecimal" -> GraphSonNumbers.parseDecimal(toText(content));
            case "gx:Char" -> parseCharacter(toText(content));
            case "gx:ByteBuffer" -> parseBytes(toText(content));
            case "g:UUID" -> parseUuid(toText(content));
            case "gx:InetAddress" -> InetAddress.ofLiteral(toText(content));
            case "g:Class" -> AllowedClasses.findClass(toText(content));
            case "g:Date", "g:Timestamp" -> parseDate(toText(content));
            case "gx:Duration" -> Duration.parse(toText(content));
            case "gx:Instant" -> Instant.parse(toText(content));
            case "gx:LocalDate" -> LocalDate.parse(toText(content));
            case "gx:LocalDateTime" -> LocalDateTime.parse(toText(content));
            case "gx:LocalTime" -> LocalTime.parse(toText(content));
            case "gx:MonthDay" -> MonthDay.parse(toText(content));
            case "gx:OffsetDateTime" -> OffsetDateTime.parse(toText(content));
            case "gx:OffsetTime" -> OffsetTime.parse(toText(content));
            case "gx:Period" -> Period.parse(toText(content));
            case "gx:Year" -> Year.parse(toText(content));
            case "gx:YearMonth" -> YearMonth.parse(toText(content));
            case "gx:ZonedDateTime" -> ZonedDateTime.parse(toText(content));
            case "gx:ZoneOffset" -> ZoneOffset.of(toText(content));
            case "g:Barrier" -> SackFunctions.Barrier.valueOf(toText(content));
            case "g:Cardinality" -> VertexProperty.Cardinality.valueOf(toText(content));
            case "g:Column" -> Column.valueOf(toText(content));
            case "g:Direction" -> Direction.valueOf(toText(content));
            case "g:DT" -> DT.valueOf(toText(content));
            case "g:GType" -> GType.valueOf(toText(content));
            case "g:Merge" -> Merge.valueOf(toText(content));
            case "g:Operator" -> Operator.valueOf(toText(content));
            case "g:Order" -> Order.valueOf(toText(content));
            case "g:Pick" -> Pick.valueOf(toText(content));
            case "g:Pop" -> Pop.valueOf(toText(content));
            case "g:Scope" -> Scope.valueOf(toText(content));
            case "g:T" -> T.valueOf(toText(content));
            case "g:List" -> toList(content);
            case "g:Set" -> new LinkedHashSet<>(toList(content));
            case "g:Map" -> createMap(toList(content));
            case "g:Bytecode" -> createBytecode(toMembers(content));
            case "g:Binding" ->
                new Bytecode.Binding<>(
                        toText(toMembers(content).get("key")),
                        toMembers(content).get("value"));
            case "g:P", "g:TextP" -> createPredicate(toMembers(content));
            case "g:TraversalStrategy" ->
                createStrategy(toText(toMembers(content).get("fqcn")), toMembers(content));
            case "g:Vertex" -> createVertex(toMembers(content));
            case "g:Edge" -> createEdge(toMembers(content));
            case "g:VertexProperty" -> createVertexProperty(toMembers(content));
            case "g:Property" ->
                new DetachedProperty<>(
                        toText(toMembers(content).get("key")),
                        toMembers(content).get("value"));
            case "g:Path" -> createPath(toMembers(content));
            case "g:Lambda" -> throw StratagraphException.invalidRequest("lambdas are not supported");
            default -> {
                if (!STRATEGY_TYPES.contains(type)) {
                    throw StratagraphException.invalidRequest(
                            "a value of type " + type + " is not supported in a request");
                }
                yield createStrategy(type.substring("g:".length()), toMembers(content));
            }
        };
    }

    private static String toText(@Nullable Object content) {
        return content instanceof Number
                ? content.toString()
                : castContent(content, String.class, "a string or a number");
    }

    private static BigInteger toInteger(@Nullable Object content) {
        return GraphSonNumbers.parseInteger(toText(content));
    }

    private static List<?> toList(@Nullable Object content) {
        return castContent(content, List.class, "an array");
    }

    private static Map<?, ?> toMembers(@Nullable Object content) {
        return castContent(content, Map.class, "an object");
    }

    private static <V> V castContent(@Nullable Object content, Class<V> expectedClass, String description) {
        if (content == null || !expectedClass.isInstance(content)) {
            throw new IllegalArgumentException("expected " + description);
        }
        return expectedClass.cast(content);
    }

    private static char parseCharacter(String text) {
        if (text.length() != 1) {
            throw new IllegalArgumentException("expected one character, not " + text.length());
        }
        return text.charAt(0);
    }

    /** {@link Base64.Decoder} accepts missing padding and drops spare bits, so different texts would give equal bytes. */
    private static ByteBuffer parseBytes(String text) {
        byte[] bytes = Base64.getDecoder().decode(text);
        if (!Base64.getEncoder().encodeToString(bytes).equals(text)) {
            throw new IllegalArgumentException("expected Base64 with padding, and with spare bits of zero");
        }
        return ByteBuffer.wrap(bytes);
    }

    /** {@link UUID#fromString} pads a short group of digits and truncates a long one. */
    private static UUID parseUuid(String text) {
        UUID uuid = UUID.fromString(text);
        if (!uuid.toString().equalsIgnoreCase(text)) {
            throw new IllegalArgumentException("expected groups of 8, 4, 4, 4 and 12 digits, not " + text);
        }
        return uuid;
    }

    /** Parses epoch milliseconds, or ISO 8601 text, which has a hyphen after its year. */
    private static Date parseDate(String text) {
        return Date.from(
                text.indexOf('-', 1) < 0
                        ? Instant.ofEpochMilli(
                                GraphSonNumbers.parseInteger(text).longValueExact())
                        : Dates.parse(text).toInstant());
    }

    private static Map<?, ?> createMap(List<?> keysAndValues) {
        if (keysAndValues.size() % 2 != 0) {
            throw new IllegalArgumentException("the last key has no value");
        }
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (int index = 0; index < keysAndValues.size(); index += 2) {
            map.put(keysAndValues.get(index), keysAndValues.get(index + 1));
        }
        return map;
    }

    private static Bytecode createBytecode(Map<?, ?> members) {
        Bytecode bytecode = new Bytecode();
        members.forEach((name, instructions) -> {
            for (Object instruction : toList(instructions)) {
                List<?> items = toList(instruction);
                String operator = toText(items.isEmpty() ? null : items.getFirst());
                Object[] arguments = items.subList(1, items.size()).toArray();
                switch (toText(name)) {
                    case "step" -> bytecode.getStepInstructions().add(Instructions.create(operator, arguments));
                    case "source" -> SourceInstructions.appendSource(bytecode, operator, arguments);
                    default -> throw new IllegalArgumentException("expected the members source and step, not " + name);
                }
            }
        });
        return bytecode;
    }

    private static P<?> createPredicate(Map<?, ?> members) {
        String name = toText(members.get("predicate"));
        Object operand = members.get("value");
        return switch (name) {
            case "and", "or", "between", "inside", "outside" ->
                Predicates.create(name, new ArrayList<>(toList(operand)));
            default -> Predicates.create(name, Collections.singletonList(operand));
        };
    }

    /** Drivers of 3.8 send a class name and a map of options; those of 3.7 send only the options. */
    private static TraversalStrategyProxy<?> createStrategy(String className, Map<?, ?> members) {
        members.remove("fqcn");
        return AllowedClasses.createStrategy(
                className, members.get("conf") instanceof Map<?, ?> options ? options : members);
    }

    private static DetachedVertex createVertex(Map<?, ?> members) {
        DetachedVertex.Builder vertex = buildVertex(members.get("id"), members.get("label"));
        for (Object properties : getProperties(members).values()) {
            toList(properties)
                    .forEach(property -> vertex.addProperty(
                            castContent(property, DetachedVertexProperty.class, "a g:VertexProperty")));
        }
        return vertex.create();
    }

    private static DetachedVertex.Builder buildVertex(@Nullable Object id, @Nullable Object label) {
        return DetachedVertex.build().setId(id).setLabel(Objects.toString(label, Vertex.DEFAULT_LABEL));
    }

    private static DetachedEdge createEdge(Map<?, ?> members) {
        DetachedEdge.Builder edge = DetachedEdge.build()
                .setId(members.get("id"))
                .setLabel(Objects.toString(members.get("label"), Edge.DEFAULT_LABEL))
                .setOutV(buildVertex(members.get("outV"), members.get("outVLabel"))
                        .create())
                .setInV(buildVertex(members.get("inV"), members.get("inVLabel")).create());
        for (Object property : getProperties(members).values()) {
            edge.addProperty(castContent(property, DetachedProperty.class, "a g:Property"));
        }
        return edge.create();
    }

    private static DetachedVertexProperty<?> createVertexProperty(Map<?, ?> members) {
        DetachedVertexProperty.Builder property = DetachedVertexProperty.build()
                .setId(members.get("id"))
                .setLabel(toText(members.get("label")))
                .setValue(members.get("value"));
        getProperties(members)
                .forEach((key, value) -> property.addProperty(new DetachedProperty<>(toText(key), value)));
        return property.create();
    }

    private static Map<?, ?> getProperties(Map<?, ?> members) {
        Object properties = members.get("properties");
        return properties == null ? Map.of() : toMembers(properties);
    }

    private static Path createPath(Map<?, ?> members) {
        List<?> objects = toList(members.get("objects"));
        List<?> labels = toList(members.get("labels"));
        if (labels.size() != objects.size()) {
            throw new IllegalArgumentException("expected one set of labels per object");
        }
        Path path = MutablePath.make();
        for (int index = 0; index < objects.size(); index++) {
            Collection<?> stepLabels = castContent(labels.get(index), Collection.class, "a set of labels");
            path.extend(
                    objects.get(index),
                    stepLabels.stream()
                            .map(GraphSonValues::toText)
                            .collect(Collectors.toCollection(LinkedHashSet::new)));
        }
        return path;
    }
}
