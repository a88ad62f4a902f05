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
                Map.of("gremlin", "g.with('idempotencyKey', 4711L).addV()"),
                Map.of("gremlin", "g.with('idempotencyKey', k).addV()", "bindings", Map.of("k", "4711")));
        for (Map<String, Object> arguments : forms) {
            RequestMessage.Builder request = RequestMessage.build("eval");
            arguments.forEach(request::addArg);
            ByteBuf message =
                    serializer.serializeRequestAsBinary(request.create(), new UnpooledByteBufAllocator(false));
            message.skipBytes(message.readUnsignedByte());

            assertThat(IdempotencyKeySearch.findKeys(message))
                    .as("%s", arguments)
                    .contains("4711");
        }
    }
}
