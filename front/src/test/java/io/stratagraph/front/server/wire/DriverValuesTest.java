package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.wire.WireFormatTest.Format;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.process.traversal.util.DefaultTraversalMetrics;
import org.apache.tinkerpop.gremlin.process.traversal.util.MutableMetrics;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedVertex;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedVertexProperty;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceVertex;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerGraph;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The form in which values reach each driver. The user agents are those of the stock drivers. */
class DriverValuesTest {
    private static final String PYTHON = "NotAvailable Gremlin-Python.3.8.3 3.11.14 Linux.6.1 x86_64";
    private static final String JAVASCRIPT = "NotAvailable Gremlin-Javascript.3.8.2 v20.20.2 linux.6.1 x64";
    private static final String DOTNET = "app gremlin-dotnet.3.8.1";
    private static final OffsetDateTime DATE_TIME = OffsetDateTime.parse("2024-01-31T10:30:00.123456+02:00");
    private static final Date DATE = Date.from(Instant.parse("2024-01-31T08:30:00.123Z"));

    private static ByteBuf encodeResult(WireFormat format, String userAgent, Object result) throws IOException {
        DriverProfile driver = DriverProfile.fromUserAgent(userAgent, true);
        return format.encodeResponse(
                WireResponse.ofResults(new UUID(0, 1), ResponseStatusCode.SUCCESS, List.of(result), false, driver));
    }

    private static Object transferResult(Format format, String userAgent, Object result) throws IOException {
        ByteBuf message = encodeResult(format.getFormat(), userAgent, result);
        return ((List<?>) format.createStockSerializer()
                        .deserializeResponse(message)
                        .getResult()
                        .getData())
                .getFirst();
    }

    private static JsonNode toPlainJson(Object result) throws IOException {
        return new ObjectMapper()
                .readTree(ByteBufUtil.getBytes(encodeResult(GraphSonFormat.UNTYPED, "curl/8", result)))
                .at("/result/data/0");
    }

    private static Vertex createVertex(Object value) {
        return DetachedVertex.build()
                .setId(1L)
                .setLabel("account")
                .addProperty(DetachedVertexProperty.build()
                        .setId(2L)
                        .setLabel("key")
                        .setValue(value)
                        .create())
                .create();
    }

    @ParameterizedTest
    @CsvSource({
        "NotAvailable Gremlin-Python.3.7.4 3.11.14 Linux.6.1 x86_64, false",
        "app Gremlin-Go.3.7.4 go1.26.3 linux.NotAvailable amd64, false",
        "app gremlin-dotnet.3.7.4 10.0.12 Unix.6.1 X64, false",
        "NotAvailable Gremlin-Javascript.3.7.4 v20.20.2 linux.6.1 x64, false",
        "Node.js/22, false",
        "NotAvailable Gremlin-Java.3.7.4 25 Linux.6.1 amd64, true",
        "app Gremlin-Go.3.8.3 go1.26.3 linux.NotAvailable amd64, true",
        "app gremlin-dotnet.3.10.0 10.0.12 Unix.6.1 X64, true",
        PYTHON + ", true",
        "'', true"
    })
    void returnsDatesInATypeThatTheDriverReads(String userAgent, boolean readsOffset) throws IOException {
        Object expected = readsOffset ? DATE_TIME : DATE;
        for (Format format : Format.values()) {
            assertThat(transferResult(format, userAgent, Map.of(DATE_TIME, List.of(DATE, Set.of(DATE_TIME)))))
                    .isEqualTo(Map.of(expected, List.of(DATE, Set.of(expected))));
            Vertex vertex = (Vertex) transferResult(format, userAgent, createVertex(DATE_TIME));
            assertThat(vertex.<Object>value("key")).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @EnumSource
    void acceptsEveryDateType(Format format) throws IOException {
        OffsetDateTime midnight = OffsetDateTime.parse("2024-01-31T00:00Z");
        Map<Object, Object> expectedBySent = Map.of(
                Timestamp.from(DATE.toInstant()), DATE,
                DATE_TIME.atZoneSameInstant(ZoneId.of("Europe/Athens")), DATE_TIME,
                midnight.toInstant(), midnight,
                midnight.toLocalDateTime(), midnight,
                midnight.toLocalDate(), midnight);
        for (Map.Entry<Object, Object> entry : expectedBySent.entrySet()) {
            assertThat(format.decodeGremlin(format.encodeRequest(entry.getKey())))
                    .hasSameClassAs(entry.getValue())
                    .isEqualTo(entry.getValue());
        }
    }

    @Test
    void writesDatesBinaryKeysAndBulkSetsAsPlainJson() throws IOException {
        BulkSet<Integer> items = new BulkSet<>();
        items.addAll(List.of(7, 7, 9));
        assertThat(toPlainJson(items)).hasToString("[7,7,9]");
        assertThat(toPlainJson(Map.of(DATE, DATE)))
                .hasToString("{\"2024-01-31T08:30:00.123Z\":\"2024-01-31T08:30:00.123Z\"}");
        assertThat(toPlainJson(Map.of(ByteBuffer.wrap(new byte[] {65, 66, 67}), 1)))
                .hasToString("{\"QUJD\":1}");
    }

    @Test
    void refusesAPlainJsonMapExactlyIfTwoKeysHaveOneName() throws IOException {
        List<Object> keys = List.of(
                1,
                1L,
                "1",
                '1',
                1.0,
                1f,
                "1.0",
                BigDecimal.ONE,
                true,
                "true",
                T.id,
                "id",
                Direction.IN,
                "IN",
                List.of(1),
                List.of("1"),
                DATE,
                DATE_TIME,
                DATE.toInstant().toString(),
                new ReferenceVertex(1L),
                new ReferenceVertex("1"));
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            Map<Object, Integer> map = new HashMap<>();
            random.ints(4, 0, keys.size()).forEach(index -> map.put(keys.get(index), index));
            Set<String> names = new HashSet<>();
            for (Object key : map.keySet()) {
                names.add(toPlainJson(Map.of(key, 0)).fieldNames().next());
            }
            if (names.size() == map.size()) {
                assertThat(toPlainJson(map)).hasSize(map.size());
            } else {
                assertThatThrownBy(() -> toPlainJson(map), "%s", map).hasMessageContaining("distinct keys");
            }
        }
    }

    static List<Arguments> listCollidingKeys() {
        return List.of(
                Arguments.of(JAVASCRIPT, 1, 1L),
                Arguments.of(JAVASCRIPT, new UUID(0, 0), new UUID(0, 0).toString()),
                Arguments.of(PYTHON, 10L, 10.0),
                Arguments.of(PYTHON, 1, true),
                Arguments.of(PYTHON, Map.of("bin", List.of(1)), Map.of("bin", List.of(1L))),
                Arguments.of("app Gremlin-Go.3.8.3", List.of("a b", 1), List.of("a", "b", 1.0)),
                Arguments.of("app Gremlin-Go.3.7.4", DATE, DATE_TIME),
                Arguments.of("app gremlin-dotnet.3.7.4", DATE, DATE_TIME));
    }

    @ParameterizedTest
    @MethodSource("listCollidingKeys")
    void refusesKeysThatTheDriverWouldMerge(String userAgent, Object first, Object second) throws IOException {
        Map<Object, Integer> colliding = Map.of(first, 1, second, 2);
        Map<Object, Integer> distinct = Map.of(first, 1, "1", 2, 2, 3);
        for (Format format : Format.values()) {
            for (Object result : List.of(colliding, Map.of("a", List.of(colliding)), createVertex(colliding))) {
                assertThatThrownBy(() -> transferResult(format, userAgent, result))
                        .hasMessageStartingWith("INVALID_REQUEST: a map in the results has the distinct keys");
            }
            assertThat(transferResult(format, userAgent, distinct)).isEqualTo(distinct);
            assertThat(transferResult(format, "app Gremlin-Java.3.8.1", colliding))
                    .isEqualTo(colliding);
        }
    }

    @Test
    void sendsJavaScriptNoLongThatItWouldRound() throws IOException {
        long limit = 1L << 53;
        assertThat(transferResult(Format.GRAPH_SON, JAVASCRIPT, List.of(limit - 1, limit + 1)))
                .isEqualTo(List.of(limit - 1, "9007199254740993"));
        assertThat(transferResult(Format.GRAPH_BINARY, JAVASCRIPT, List.of(limit - 1, limit + 1, Long.MIN_VALUE)))
                .isEqualTo(List.of(limit - 1, BigInteger.valueOf(limit + 1), BigInteger.valueOf(Long.MIN_VALUE)));
    }

    @Test
    void sendsJavaScriptOnlyGraphBinaryTypesThatItReads() throws IOException {
        Tree<Object> tree = new Tree<>();
        tree.put('a', new Tree<>());
        Object profile = new DefaultTraversalMetrics(2_000_000, List.of(new MutableMetrics("1", "step")));

        assertThat(transferResult(
                        Format.GRAPH_BINARY,
                        JAVASCRIPT,
                        List.of(new BigDecimal("19.90"), Duration.ofSeconds(5), (byte) -5, tree)))
                .isEqualTo(List.of("19.90", "PT5S", (short) -5, List.of(Map.of("key", "a", "value", List.of()))));
        assertThat(transferResult(Format.GRAPH_BINARY, JAVASCRIPT, profile))
                .isInstanceOf(Map.class)
                .asString()
                .contains("dur=2.0", "name=step");
        Vertex vertex = (Vertex) transferResult(Format.GRAPH_BINARY, JAVASCRIPT, createVertex(BigDecimal.TEN));
        assertThat(vertex.properties().next().value()).isEqualTo("10");
    }

    @Test
    void sendsJavaScriptABinaryValueOnlyAtTheEndOfAResponse() throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(new byte[] {1, 2});

        assertThat(transferResult(Format.GRAPH_BINARY, JAVASCRIPT, bytes)).isEqualTo(bytes);
        assertThatThrownBy(() -> transferResult(Format.GRAPH_BINARY, JAVASCRIPT, createVertex(bytes)))
                .hasMessageStartingWith("INVALID_REQUEST: over GraphBinary");
    }

    @Test
    void sendsJavaScriptADateOfTheFirstCenturyAsAnInstant() throws IOException {
        assertThat(transferResult(Format.GRAPH_BINARY, JAVASCRIPT, OffsetDateTime.parse("0001-01-01T00:00Z")))
                .isEqualTo(Date.from(Instant.parse("0001-01-01T00:00:00Z")));
    }

    @Test
    void refusesASubgraphForJavaScript() {
        assertThatThrownBy(() -> transferResult(Format.GRAPH_BINARY, JAVASCRIPT, List.of(TinkerGraph.open())))
                .hasMessageStartingWith("INVALID_REQUEST: the JavaScript driver cannot read the result of subgraph()");
    }

    @Test
    void sendsGoNoValueThatItMisreadsOrCannotCompare() throws IOException {
        String userAgent = "app Gremlin-Go.3.8.1";
        List<Object> readable = List.of((byte) 5, Set.of(1, 2), Set.of(1, List.of(2)));

        assertThat(transferResult(Format.GRAPH_BINARY, userAgent, readable)).isEqualTo(readable);
        // The driver writes uint8(200) as this byte, and must read it back as such.
        assertThat(transferResult(Format.GRAPH_BINARY, userAgent, (byte) -56)).isEqualTo((byte) -56);
        Vertex vertex = (Vertex)
                transferResult(Format.GRAPH_BINARY, userAgent, createVertex(Set.of(Map.of("a", 1), Map.of("a", 2))));
        assertThat(vertex.<List<Object>>value("key")).containsExactlyInAnyOrder(Map.of("a", 1), Map.of("a", 2));
    }

    @Test
    void sendsGoNoTypeForWhichItClosesItsConnection() throws IOException {
        String userAgent = "app Gremlin-Go.3.8.1";
        Tree<Object> tree = new Tree<>();
        tree.put(1, new Tree<>());
        List<Object> readable = List.of(T.id, Direction.IN, Duration.ofDays(1), DATE_TIME);

        assertThat(transferResult(Format.GRAPH_BINARY, userAgent, readable)).isEqualTo(readable);
        assertThat(transferResult(Format.GRAPH_BINARY, userAgent, List.of(tree, Merge.onCreate, 'c')))
                .isEqualTo(List.of(List.of(Map.of("key", 1, "value", List.of())), "onCreate", "c"));
        assertThatThrownBy(() -> transferResult(Format.GRAPH_BINARY, userAgent, EmptyGraph.instance()))
                .hasMessageContaining("subgraph()");
    }

    @Test
    void readsTheZeroThatGoEncodesInNoBytes() {
        ByteBuf request = Unpooled.buffer().writeByte(0x81).writeZero(16);
        // The operation and the processor are empty. Then follows a map from "" to a BigDecimal of scale 2.
        request.writeInt(0).writeInt(0).writeInt(1);
        request.writeByte(DataType.STRING.getCode()).writeByte(0).writeInt(0);
        request.writeByte(DataType.BIGDECIMAL.getCode())
                .writeByte(0)
                .writeInt(2)
                .writeInt(0);

        assertThat(GraphBinaryFormat.STANDARD.decodeRequest(request).arguments().get(""))
                .isEqualTo(new BigDecimal("0.00"));
    }

    @ParameterizedTest
    @CsvSource({"+300000-01-01T00:00:00Z", "-300000-01-01T00:00:00Z"})
    void sendsJavaScriptNoDateBeyondItsRange(OffsetDateTime date) {
        assertThatThrownBy(() -> transferResult(Format.GRAPH_BINARY, JAVASCRIPT, date))
                .hasMessageContaining("cannot read a date");
    }

    @Test
    void sendsPythonNoDateThatItWouldRoundPastItsLastYear() throws IOException {
        assertThat(transferResult(Format.GRAPH_BINARY, PYTHON, OffsetDateTime.parse("9999-12-31T23:59:59.9999999Z")))
                .isEqualTo(OffsetDateTime.parse("9999-12-31T23:59:59.999999Z"));
    }

    @Test
    void takesAServerRuntimeButNoBrowserForAStockDriver() {
        assertThat(List.of("node", "Node.js/24", "Python/3.11 aiohttp/3.13.2")).allMatch(DriverProfile::isStockDriver);
        assertThat(List.of("Mozilla/5.0 (X11; Linux x86_64)", "curl/8", "")).noneMatch(DriverProfile::isStockDriver);
    }

    @ParameterizedTest
    @CsvSource({
        "1.23456789012345678906E-10, 1.234567890123456789E-10",
        "1.5E-27, 1.5E-27",
        "1E-40, 1E-40",
        "16.66666666666666666666666666666667, 16.66666666666666666666666667"
    })
    void roundsADecimalToTheScaleThatDotNetReads(BigDecimal stored, BigDecimal expected) throws IOException {
        assertThat(transferResult(Format.GRAPH_BINARY, DOTNET, stored)).isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource
    void refusesAResultForWhichDotNetClosesItsConnection(Format format) throws IOException {
        Map<Object, Object> nullKey = new HashMap<>();
        nullKey.put(null, 1);
        for (Object value : List.of(
                TinkerGraph.open(),
                nullKey,
                nullKey.entrySet().iterator().next(),
                new BigDecimal("8E+28"),
                OffsetDateTime.parse("2026-01-01T00:00+15:00"),
                OffsetDateTime.parse("0001-01-01T00:00+01:00"),
                Date.from(Instant.parse("+10000-01-01T00:00:00Z")))) {
            assertThatThrownBy(
                            () -> encodeResult(format.getFormat(), DOTNET, List.of(createVertex(value))), "%s", value)
                    .hasMessageContaining("the .NET driver cannot read");
        }
        assertThat(transferResult(format, DOTNET, DATE_TIME)).isEqualTo(DATE_TIME);
    }

    @Test
    void sendsATreeAndAProfileToDotNetAsCollections() throws IOException {
        Tree<Object> tree = new Tree<>();
        tree.put("a", new Tree<>());
        DefaultTraversalMetrics profile = new DefaultTraversalMetrics(1, List.of(new MutableMetrics("0", "step")));

        assertThat(transferResult(Format.GRAPH_BINARY, DOTNET, tree))
                .isEqualTo(List.of(Map.of("key", "a", "value", List.of())));
        assertThat(transferResult(Format.GRAPH_BINARY, DOTNET, profile)).isInstanceOf(Map.class);
        assertThatThrownBy(() -> transferResult(Format.GRAPH_SON, DOTNET, tree))
                .hasMessageContaining("use GraphBinary");
    }
}
