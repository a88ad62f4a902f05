package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.SerializationException;
import org.junit.jupiter.api.Test;

class RequestSummaryTest {
    private final GraphTraversalSource g = EmptyGraph.instance().traversal();

    @Test
    void tellsReadsFromWritesInBytecodeAndScripts() throws SerializationException {
        assertMayWrite(g.V(1).out("paid").valueMap().asAdmin().getBytecode(), false);
        assertMayWrite(g.V(1).local(__.outE().drop()).asAdmin().getBytecode(), true);
        assertMayWrite("g.V().count()", false);
        assertMayWrite("g.mergeV([:])", true);
    }

    @Test
    void leavesSessionsAndTruncatedMessagesToTheDecoder() throws SerializationException {
        assertThat(summarize(RequestMessage.build(Tokens.OPS_EVAL)
                        .addArg(Tokens.ARGS_SESSION, "1")
                        .create()))
                .isNull();
        assertThat(GraphBinaryFormat.STANDARD.summarizeRequest(Unpooled.wrappedBuffer(new byte[] {(byte) 0x81, 0})))
                .isNull();
    }

    private static void assertMayWrite(Object gremlin, boolean expected) throws SerializationException {
        RequestMessage request = RequestMessage.build(Tokens.OPS_BYTECODE)
                .addArg(Tokens.ARGS_GREMLIN, gremlin)
                .create();
        assertThat(summarize(request)).isEqualTo(new RequestSummary(request.getRequestId(), expected));
    }

    private static RequestSummary summarize(RequestMessage request) throws SerializationException {
        ByteBuf message = new GraphBinaryMessageSerializerV1()
                .serializeRequestAsBinary(request, new UnpooledByteBufAllocator(false));
        return GraphBinaryFormat.STANDARD.summarizeRequest(message.skipBytes(message.readUnsignedByte()));
    }
}
