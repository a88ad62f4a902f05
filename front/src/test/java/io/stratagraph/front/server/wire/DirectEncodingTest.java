package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.EncodedProperties;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.query.language.DetachedElements;
import io.stratagraph.query.plan.value.EncodedVertex;
import io.stratagraph.query.plan.value.ProjectedMap;
import io.stratagraph.query.plan.value.PropertyView;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.tinkerpop.gremlin.process.remote.traversal.DefaultRemoteTraverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.apache.tinkerpop.shaded.jackson.databind.ObjectMapper;
import org.jspecify.annotations.Nullable;

/** What the encoders write directly, or from the bytes of a row, must equal what TinkerPop writes for the decoded value. */
class DirectEncodingTest {
    private static final ObjectMapper JSON_MAPPER = new ObjectMapper();
    private static final List<String> KEYS = List.of("a", "name", "id", "label", "é", "k".repeat(200));
    private static final List<Object> IDS = List.of(1L, Long.MAX_VALUE, "", "v1");
    private static final List<Object> VALUES = List.of(
            true,
            false,
            (byte) -1,
            (short) 2,
            3,
            Long.MIN_VALUE,
            1.5f,
            Double.NaN,
            'c',
            "",
            "é😀",
            "é€",
            "a\"b\\c\n\u007f/",
            1e21,
            -0.0,
            (1L << 53) - 1,
            1L << 53,
            "x".repeat(600),
            BigInteger.TEN,
            new BigDecimal("1.50"),
            new UUID(1, 2),
            Date.from(Instant.ofEpochMilli(5)),
            OffsetDateTime.parse("2020-01-01T00:00:00.123456789+02:00"),
            Duration.ofDays(1),
            ByteBuffer.wrap(new byte[] {1}),
            List.of(1, "a"),
            Map.of(1, 1, 1L, 2));
    private static final List<String> USER_AGENTS =
            List.of("gremlin-java/3.8", "gremlin-python/3.7", "Node.js/22", "gremlin-go/3.8", "gremlin-dotnet/3.7", "");
    private static final List<WireFormat> FORMATS = List.of(
            GraphBinaryFormat.STANDARD, GraphBinaryFormat.STRING_RESULTS, GraphSonFormat.TYPED, GraphSonFormat.UNTYPED);
    private static final List<PropertyView> VIEWS =
            List.of(PropertyView.ELEMENT_MAP, PropertyView.VALUE_MAP, PropertyView.TOKEN_VALUE_MAP);

    @Property(tries = 500, seed = "1")
    void vertexMapEqualsTheMapOfDecodedProperties(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        Map<String, List<PropertyValue>> properties = createProperties(random);
        ElementId id = ElementId.tryConvert(pickOne(random, IDS));
        PropertyView view = pickOne(random, VIEWS);
        List<String> keys = Stream.generate(() -> pickOne(random, KEYS))
                .limit(random.nextBoolean() ? 0 : random.nextInt(5))
                .toList();
        List<Object> expected = new ArrayList<>();
        view.projectVertex(new VertexRecord(id, "user", properties), keys, expected::add);

        for (String userAgent : USER_AGENTS) {
            for (WireFormat format : FORMATS) {
                List<Object> actual = new ArrayList<>();
                view.projectVertex(new VertexRecord(id, "user", reencodeProperties(properties)), keys, actual::add);
                assertThat(encodeResults(actual, format, userAgent))
                        .isEqualTo(encodeResults(expected, format, userAgent));
                assertThat(actual).isEqualTo(expected).hasSameHashCodeAs(expected);
            }
        }
        assertThat(reencodeProperties(properties)).isEqualTo(properties);
    }

    @Property(tries = 500, seed = "1")
    void encodedVertexEqualsTheDetachedOne(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        Map<String, List<PropertyValue>> properties = createProperties(random);
        ElementId id = ElementId.tryConvert(pickOne(random, IDS));
        Vertex expected = DetachedElements.toVertex(new VertexRecord(id, "user", properties), true);
        // A detached vertex has its properties in the order of their hashes.
        Map<String, List<PropertyValue>> reordered = new LinkedHashMap<>();
        expected.properties()
                .forEachRemaining(property -> reordered.put(property.key(), properties.get(property.key())));
        Vertex actual = EncodedVertex.convertRecord(new VertexRecord(id, "user", reencodeProperties(reordered)), true);

        for (String userAgent : USER_AGENTS) {
            for (WireFormat format : FORMATS) {
                String actualText = encodeResults(List.of(actual, List.of(actual)), format, userAgent);
                String expectedText = encodeResults(List.of(expected, List.of(expected)), format, userAgent);
                if (format instanceof GraphSonFormat && expectedText.startsWith("{")) {
                    // JSON has them in yet another order.
                    assertThat(JSON_MAPPER.readTree(actualText)).isEqualTo(JSON_MAPPER.readTree(expectedText));
                } else {
                    assertThat(actualText).isEqualTo(expectedText);
                }
            }
        }
        assertThat(actual).isEqualTo(expected).hasSameHashCodeAs(expected);
    }

    @Property(tries = 1_000, seed = "1")
    void typedJsonEqualsThatOfTheMapper(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        boolean asTraversers = random.nextBoolean();
        List<@Nullable Object> results = new ArrayList<>();
        for (int count = random.nextInt(5); count > 0; count--) {
            Object value = createValue(random, 2);
            results.add(
                    asTraversers && random.nextBoolean()
                            ? new DefaultRemoteTraverser<>(value, 1L << random.nextInt(60))
                            : value);
        }
        DriverProfile driver = DriverProfile.fromUserAgent(pickOne(random, USER_AGENTS), true);
        WireResponse response = WireResponse.ofResults(
                new UUID(seed, 1),
                random.nextBoolean() ? ResponseStatusCode.SUCCESS : ResponseStatusCode.PARTIAL_CONTENT,
                results,
                asTraversers,
                driver);
        ByteBuf expected = Unpooled.buffer();
        ByteBuf actual = Unpooled.buffer();

        GraphSonFormat.encodeWithMapper(response, GraphSonFormat.selectTypedMapper(driver), expected);
        new GraphSonEncoder(actual, GraphSonFormat.selectTypedMapper(driver), driver).encodeResults(response, results);

        assertThat(actual.toString(StandardCharsets.ISO_8859_1))
                .isEqualTo(expected.toString(StandardCharsets.ISO_8859_1));
    }

    private static @Nullable Object createValue(Random random, int depth) {
        List<@Nullable Object> items = new ArrayList<>();
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (int count = depth == 0 ? 0 : random.nextInt(4); count > 0; count--) {
            items.add(createValue(random, depth - 1));
            map.put(createValue(random, 0), items.getLast());
        }
        VertexRecord record = new VertexRecord(ElementId.of(1), "user", reencodeProperties(createProperties(random)));
        return switch (random.nextInt(16)) {
            case 0 -> items;
            case 1 -> map;
            case 2 -> new HashMap<>(map);
            case 3 -> new LinkedHashSet<>(items);
            case 4 -> {
                BulkSet<Object> bulks = new BulkSet<>();
                bulks.add("a", 2);
                yield bulks;
            }
            case 5 -> new Tree<>("a");
            case 6 ->
                pickOne(random, Arrays.asList(null, T.id, T.label, T.key, Direction.IN, "\ud800", "y".repeat(9_000)));
            case 7 -> ProjectedMap.createMap(new String[] {"a", "b"}, new Object[] {items, 1L});
            case 8 -> DetachedElements.toVertex(record, random.nextBoolean());
            case 9 -> {
                pickOne(random, VIEWS).projectVertex(record, List.of(), items::add);
                yield items.getLast();
            }
            default -> pickOne(random, VALUES);
        };
    }

    private static Map<String, List<PropertyValue>> createProperties(Random random) {
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();
        for (int count = random.nextInt(5); count > 0; count--) {
            Object value = pickOne(random, VALUES);
            properties.put(
                    pickOne(random, KEYS),
                    switch (random.nextInt(20)) {
                        case 0 -> List.of(PropertyValue.of(1), PropertyValue.of(value));
                        case 1 -> List.of(new PropertyValue(value, 7L, Map.of()));
                        case 2 -> List.of(new PropertyValue(value, null, Map.of("since", 1)));
                        default -> List.of(PropertyValue.of(value));
                    });
        }
        return properties;
    }

    private static Map<String, List<PropertyValue>> reencodeProperties(Map<String, List<PropertyValue>> properties) {
        ByteWriter writer = new ByteWriter();
        properties.forEach((key, values) -> {
            writer.writeBoolean(true);
            writer.writeString(key);
            writer.writeList(values, PropertyValue.CODEC);
        });
        writer.writeBoolean(false);
        ByteReader reader = new ByteReader(writer.toByteArray());
        Map<String, List<PropertyValue>> decoded = EncodedProperties.readProperties(reader);
        assertThat(reader.getRemaining()).isZero();
        return decoded;
    }

    /** Returns the bytes of the response, or the message of its refusal. */
    private static String encodeResults(List<Object> results, WireFormat format, String userAgent) throws IOException {
        DriverProfile driver = DriverProfile.fromUserAgent(userAgent, true);
        try {
            ByteBuf output = format.encodeResponse(
                    WireResponse.ofResults(new UUID(0, 1), ResponseStatusCode.SUCCESS, results, true, driver));
            return format instanceof GraphSonFormat
                    ? output.toString(StandardCharsets.UTF_8)
                    : ByteBufUtil.hexDump(output);
        } catch (StratagraphException e) {
            return e.getMessage();
        }
    }

    private static <V> V pickOne(Random random, List<V> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
