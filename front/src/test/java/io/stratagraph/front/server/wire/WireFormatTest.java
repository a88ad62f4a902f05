package io.stratagraph.front.server.wire;

import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.out;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.TextP;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.SubgraphStrategy;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceVertex;
import org.apache.tinkerpop.gremlin.util.MessageSerializer;
import org.apache.tinkerpop.gremlin.util.function.Lambda;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.apache.tinkerpop.gremlin.util.ser.Serializers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WireFormatTest {
    private static final GraphTraversalSource G = EmptyGraph.instance().traversal();
    private static final UUID REQUEST_ID = UUID.fromString("12345678-1234-1234-1234-123456789abc");
    private static final List<Object> VALUES = Arrays.asList(
            null,
            "é\u0000😀",
            1,
            2L,
            (byte) 3,
            (short) 4,
            5f,
            6d,
            true,
            'c',
            BigInteger.TEN,
            new BigDecimal("1.50"),
            REQUEST_ID,
            OffsetDateTime.parse("2020-01-02T03:04:05Z"),
            Duration.ofSeconds(7),
            T.id,
            ByteBuffer.wrap(new byte[] {1}),
            List.of(1, "a"),
            Set.of(2),
            Map.of(T.label, List.of()),
            new ReferenceVertex(1L, "account"));
    private static final List<Traversal<?, ?>> TRAVERSALS = List.of(
            G.inject(VALUES.toArray()),
            G.V(1, "a").has("n", P.between(1, 2).or(P.within(7, 8))).has("m", P.not(P.eq(1))),
            G.V().has("n", TextP.startingWith("a"))
                    .local(out("x").limit(2))
                    .order()
                    .by("n", Order.desc));

    enum Format {
        GRAPH_BINARY(GraphBinaryFormat.STANDARD, Serializers.GRAPHBINARY_V1),
        GRAPH_SON(GraphSonFormat.TYPED, Serializers.GRAPHSON_V3);

        private final String mimeType;
        private final Serializers stockType;

        Format(WireFormat format, Serializers stockType) {
            this.mimeType = format.getMimeType();
            this.stockType = stockType;
        }

        WireFormat getFormat() {
            return WireFormat.findFormat(mimeType);
        }

        MessageSerializer<?> createStockSerializer() {
            return stockType.simpleInstance();
        }

        byte[] encodeRequest(Object gremlin) throws IOException {
            RequestMessage request = RequestMessage.build("bytecode")
                    .overrideRequestId(REQUEST_ID)
                    .addArg("gremlin", gremlin)
                    .create();
            ByteBuf message =
                    createStockSerializer().serializeRequestAsBinary(request, UnpooledByteBufAllocator.DEFAULT);
            return ByteBufUtil.getBytes(message.skipBytes(message.readByte()));
        }

        Object decodeGremlin(byte[] message) {
            return getFormat()
                    .decodeRequest(Unpooled.wrappedBuffer(message))
                    .arguments()
                    .get("gremlin");
        }
    }

    @ParameterizedTest
    @EnumSource
    void decodesWhatTheStockSerializerEncodes(Format format) throws IOException {
        for (Traversal<?, ?> traversal : TRAVERSALS) {
            Bytecode expected = traversal.asAdmin().getBytecode();
            assertThat(format.decodeGremlin(format.encodeRequest(expected))).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @EnumSource
    void encodesWhatTheStockSerializerDecodes(Format format) throws IOException {
        ByteBuf message = format.getFormat()
                .encodeResponse(WireResponse.ofResults(
                        REQUEST_ID, ResponseStatusCode.SUCCESS, VALUES, false, DriverProfile.UNKNOWN));
        assertThat(format.createStockSerializer()
                        .deserializeResponse(message)
                        .getResult()
                        .getData())
                .isEqualTo(VALUES);
    }

    @ParameterizedTest
    @EnumSource
    void refusesClassesOutsideTheAllowlistAndKeepsTheRequestId(Format format) throws IOException {
        byte[] message = format.encodeRequest(G.inject(Runtime.class).asAdmin().getBytecode());
        assertThatThrownBy(() -> format.decodeGremlin(message))
                .hasMessageContaining("java.lang.Runtime is not a supported");
        assertThat(format.getFormat()
                        .decodeHeader(Unpooled.wrappedBuffer(message))
                        .id())
                .isEqualTo(REQUEST_ID);
    }

    @ParameterizedTest
    @EnumSource
    void refusesLambdas(Format format) throws IOException {
        byte[] message = format.encodeRequest(
                G.V().map(Lambda.function("it.get()")).asAdmin().getBytecode());
        assertThatThrownBy(() -> Query.fromBytecode((Bytecode) format.decodeGremlin(message)))
                .hasMessage("INVALID_REQUEST: lambdas are not supported");
    }

    @ParameterizedTest
    @EnumSource
    void findsMutationsInsideStrategies(Format format) throws IOException {
        SubgraphStrategy strategy =
                SubgraphStrategy.build().vertices(out().drop()).create();
        byte[] message =
                format.encodeRequest(G.withStrategies(strategy).V().asAdmin().getBytecode());
        assertThat(Query.fromBytecode((Bytecode) format.decodeGremlin(message)).isMutating())
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void refusesDeepNesting(Format format) throws IOException {
        Object nested = 1;
        for (int depth = 0; depth < 200; depth++) {
            nested = List.of(nested);
        }
        byte[] message = format.encodeRequest(nested);
        assertThatThrownBy(() -> format.decodeGremlin(message)).hasMessageContaining("nesting");
    }

    @ParameterizedTest
    @EnumSource
    void decodesTheHeaderOfAnyPrefixWithoutTheQuery(Format format) throws IOException {
        byte[] message = format.encodeRequest(G.inject(Runtime.class).asAdmin().getBytecode());

        assertThat(format.getFormat().decodeHeader(Unpooled.wrappedBuffer(message)))
                .isEqualTo(new RequestHeader(REQUEST_ID, "bytecode", null));
        for (int length = 0; length < message.length; length++) {
            assertThat(format.getFormat()
                            .decodeHeader(Unpooled.wrappedBuffer(message, 0, length))
                            .id())
                    .isIn(null, REQUEST_ID);
        }
    }

    @ParameterizedTest
    @EnumSource
    void decodesASaslResponseWithTheHeader(Format format) throws IOException {
        RequestMessage request = RequestMessage.build("authentication")
                .addArg("aliases", Map.of("g", "g"))
                .addArg("sasl", "AGEAYg==")
                .create();
        ByteBuf message =
                format.createStockSerializer().serializeRequestAsBinary(request, UnpooledByteBufAllocator.DEFAULT);

        assertThat(format.getFormat().decodeHeader(message.skipBytes(message.readByte())))
                .isEqualTo(new RequestHeader(request.getRequestId(), "authentication", "AGEAYg=="));
    }

    @Test
    void readsStrategiesInTheFormOfOlderDrivers() {
        String message = """
                {"requestId": "%s", "op": "bytecode", "args": {"gremlin": {"@type": "g:Bytecode", "@value": {
                  "source": [["withStrategies", {"@type": "g:OptionsStrategy", "@value": {"idempotencyKey": "k"}}]],
                  "step": [["V"]]}}}}""".formatted(REQUEST_ID);
        Bytecode bytecode = (Bytecode) Format.GRAPH_SON.decodeGremlin(message.getBytes(StandardCharsets.UTF_8));
        assertThat(Query.fromBytecode(bytecode).getOptions()).isEqualTo(Map.of("idempotencyKey", "k"));
    }

    @Test
    void keepsEveryDigitOfNumbersInHttpArguments() {
        byte[] body = """
                {"decimal": {"@type": "gx:BigDecimal", "@value": 12345678901234567890.10},
                 "long": {"@value": 7, "@type": "g:Int64"},
                 "plain": [0.1, -0.0, 1, 3000000000, null, true, "a"]}""".getBytes(StandardCharsets.UTF_8);

        assertThat(GraphSonFormat.decodeHttpArguments(Unpooled.wrappedBuffer(body)))
                .isEqualTo(Map.of(
                        "decimal",
                        new BigDecimal("12345678901234567890.10"),
                        "long",
                        7L,
                        "plain",
                        Arrays.asList(0.1, -0.0, 1, 3_000_000_000L, null, true, "a")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[]", "1.5", "{", "{\"gremlin\":", "{\"gremlin\": [1,"})
    void refusesHttpBodyThatIsNoWholeObject(String body) {
        assertThatThrownBy(
                        () -> GraphSonFormat.decodeHttpArguments(Unpooled.copiedBuffer(body, StandardCharsets.UTF_8)))
                .isInstanceOf(MalformedRequestException.class);
    }

    @Test
    void doesNotResolveHostNames() {
        byte[] body = "{\"gremlin\": {\"@type\": \"gx:InetAddress\", \"@value\": \"localhost\"}}"
                .getBytes(StandardCharsets.UTF_8);
        assertThatThrownBy(() -> GraphSonFormat.decodeHttpArguments(Unpooled.wrappedBuffer(body)))
                .isInstanceOf(MalformedRequestException.class);
    }

    @ParameterizedTest
    @EnumSource
    void readsOnlyTheMessageWithinALargerArray(Format format) throws IOException {
        for (Traversal<?, ?> traversal : TRAVERSALS) {
            Bytecode expected = traversal.asAdmin().getBytecode();
            byte[] message = format.encodeRequest(expected);
            ByteBuf array = Unpooled.buffer().writeLong(-1).writeBytes(message).writeLong(-1);

            assertThat(format.getFormat()
                            .decodeRequest(array.slice(Long.BYTES, message.length))
                            .arguments()
                            .get("gremlin"))
                    .isEqualTo(expected);
            for (int length = 0; length < message.length; length++) {
                ByteBuf prefix = array.slice(Long.BYTES, length);
                assertThatThrownBy(() -> format.getFormat().decodeRequest(prefix), "length=%d", length)
                        .isInstanceOf(MalformedRequestException.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, Integer.MIN_VALUE, Integer.MAX_VALUE, 1 << 30})
    void graphBinaryWithAnInvalidLengthAtAnyOffsetDecodesOrFailsAsInvalid(int length) throws IOException {
        for (Traversal<?, ?> traversal : TRAVERSALS) {
            byte[] original =
                    Format.GRAPH_BINARY.encodeRequest(traversal.asAdmin().getBytecode());
            for (int offset = 0; offset <= original.length - Integer.BYTES; offset++) {
                assertDecodesOrFailsAsInvalid(
                        Format.GRAPH_BINARY,
                        ByteBuffer.wrap(original.clone()).putInt(offset, length).array());
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void mutatedMessagesDecodeOrFailAsInvalid(Format format) throws IOException {
        Random random = new Random(1);
        for (Traversal<?, ?> traversal : TRAVERSALS) {
            byte[] original = format.encodeRequest(traversal.asAdmin().getBytecode());
            for (int round = 0; round < 15_000; round++) {
                byte[] message = Arrays.copyOf(
                        original, original.length - (round % 10 == 0 ? random.nextInt(original.length) : 0));
                for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
                    message[random.nextInt(message.length)] =
                            random.nextBoolean() ? (byte) random.nextInt() : original[random.nextInt(original.length)];
                }
                assertDecodesOrFailsAsInvalid(format, message);
            }
        }
    }

    private static void assertDecodesOrFailsAsInvalid(Format format, byte[] message) {
        try {
            if (format.decodeGremlin(message) instanceof Bytecode bytecode) {
                Query.fromBytecode(bytecode);
            }
        } catch (StratagraphException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
        }
    }

    @Test
    void joinsResponsesToTheBytesOfOne() throws IOException {
        List<?> values = Arrays.asList(null, "", "]", 1, 2L, List.of(), List.of(List.of()), Map.of("key", "value"));
        List<WireFormat> formats = List.of(
                GraphBinaryFormat.STANDARD,
                GraphBinaryFormat.STRING_RESULTS,
                GraphSonFormat.TYPED,
                GraphSonFormat.UNTYPED);
        Random random = new Random(1);
        for (int round = 0; round < 400; round++) {
            WireFormat format = formats.get(round % formats.size());
            boolean asTraversers = random.nextBoolean();
            List<Object> results = new ArrayList<>();
            List<ByteBuf> parts = new ArrayList<>();
            for (int count = 2 + random.nextInt(3); count > 0; count--) {
                List<?> chunk = random.ints(1 + random.nextInt(3), 0, values.size())
                        .mapToObj(values::get)
                        .toList();
                results.addAll(chunk);
                parts.add(encodeSuccess(format, chunk, asTraversers));
            }

            assertThat(ByteBufUtil.getBytes(
                            format.joinResponses(encodeSuccess(format, List.of(), asTraversers), parts)))
                    .isEqualTo(ByteBufUtil.getBytes(encodeSuccess(format, results, asTraversers)));
        }
    }

    private static ByteBuf encodeSuccess(WireFormat format, List<?> results, boolean asTraversers) throws IOException {
        return format.encodeResponse(WireResponse.ofResults(
                new UUID(1, 2), ResponseStatusCode.SUCCESS, results, asTraversers, DriverProfile.UNKNOWN));
    }
}
