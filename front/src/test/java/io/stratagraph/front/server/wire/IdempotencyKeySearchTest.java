package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.util.MessageSerializer;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.GraphSONMessageSerializerV3;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotencyKeySearchTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTheKeyInEachFormOfARequest(boolean isBinary) throws Exception {
        MessageSerializer<?> serializer =
                isBinary ? new GraphBinaryMessageSerializerV1() : new GraphSONMessageSerializerV3();
        Object bytecode = AnonymousTraversalSource.traversal()
                .with(EmptyGraph.instance())
                .with("idempotencyKey", "4711")
                .addV()
                .asAdmin()
                .getBytecode();
        List<Map<String, Object>> forms = List.of(
                Map.of("gremlin", bytecode),
                Map.of("gremlin", "g.addV()", "idempotencyKey", 4711L),
                Map.of("gremlin", "g.with('idempotencyKey', '4711').addV()"),
                Map.of("gremlin", "g.with(\"idempotencyKey\", \"4711\").addV()"),
                Map.of("gremlin", "g.with('idempotencyKey',\n  '4711').addV()"),
                Map.of(
                        "gremlin",
                        "g.with('idempotencyKey', k).addV()",
                        "bindings",
                        Map.of("k", "4711", "rows", List.of(Map.of("k", 1)))));
        for (Map<String, Object> arguments : forms) {
            RequestMessage.Builder request = RequestMessage.build("eval");
            arguments.forEach(request::addArg);
            ByteBuf message =
                    serializer.serializeRequestAsBinary(request.create(), new UnpooledByteBufAllocator(false));
            message.skipBytes(message.readUnsignedByte());

            assertThat(IdempotencyKeySearch.findKeys(
                            isBinary ? GraphBinaryFormat.STANDARD : GraphSonFormat.TYPED, message))
                    .as("%s", arguments)
                    .isEqualTo(new IdempotencyKeySearch.Keys(List.of("4711"), true));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.with('idempotencyKey', 0x10)",
                "g.with('idempotencyKey', UUID('f47af10b-58cc-4372-a567-0f02b2f3d479'))",
                "g.with('idempotencyKey', 'a\\tb')",
                "g.with('idempotencyKey', \"o'brien\")",
                "g.with('idempotencyKey', 'a' + 'b')",
                "g.with('idempotencyKey', 'a').withStrategies(new OptionsStrategy(idempotencyKey: 'b'))"
            })
    void knowsNoKeyOfAnotherForm(String script) {
        assertThat(IdempotencyKeySearch.findKeys(Map.of("gremlin", script)))
                .isEqualTo(IdempotencyKeySearch.Keys.UNKNOWN);
    }
}
