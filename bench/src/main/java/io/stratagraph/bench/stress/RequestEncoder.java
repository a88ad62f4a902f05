package io.stratagraph.bench.stress;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinAntlrToJava;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinParserException;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinQueryParser;
import org.apache.tinkerpop.gremlin.language.grammar.VariableResolver;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.util.MessageSerializer;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.GraphSONMessageSerializerV3;
import org.apache.tinkerpop.gremlin.util.ser.SerializationException;

/** Serializes {@code request} with the stock driver's serializers. Each message has a new request id. */
record RequestEncoder(StressRequest request) {
    private static final MessageSerializer<?> GRAPH_BINARY = new GraphBinaryMessageSerializerV1();
    private static final MessageSerializer<?> GRAPHSON = new GraphSONMessageSerializerV3();

    byte[] encodeScript() {
        return serializeMessage(GRAPH_BINARY, buildScript(request.script(), request.bindings()));
    }

    byte[] encodeGraphSon() {
        return serializeMessage(GRAPHSON, buildScript(request.script(), request.bindings()));
    }

    /** Returns the GraphSON message without the MIME type and its length, which precede it on a WebSocket. */
    byte[] encodeHttpBody() {
        byte[] message = encodeGraphSon();
        return Arrays.copyOfRange(message, 1 + message[0], message.length);
    }

    byte[] encodeInSession(UUID session) {
        return serializeInSession(session, buildScript(request.script(), request.bindings()));
    }

    /** Encodes the call of {@code g.tx()} that is named {@code methodName}. */
    byte[] encodeTransactionControl(UUID session, String methodName) {
        return serializeInSession(session, buildScript("g.tx()." + methodName + "()", Map.of()));
    }

    /** Returns a script if TinkerPop's grammar allows no binding where the request has one. */
    byte[] encodeBytecode() {
        Traversal<?, ?> traversal;
        try {
            traversal = (Traversal<?, ?>) GremlinQueryParser.parse(
                    request.script(),
                    new GremlinAntlrToJava(
                            EmptyGraph.instance().traversal(),
                            new VariableResolver.DirectVariableResolver(request.bindings())));
        } catch (GremlinParserException _) {
            return encodeScript();
        }
        return serializeMessage(
                GRAPH_BINARY,
                RequestMessage.build(Tokens.OPS_BYTECODE)
                        .processor("traversal")
                        .addArg(Tokens.ARGS_GREMLIN, traversal.asAdmin().getBytecode()));
    }

    private static RequestMessage.Builder buildScript(String script, Map<String, Object> bindings) {
        return RequestMessage.build(Tokens.OPS_EVAL)
                .addArg(Tokens.ARGS_GREMLIN, script)
                .addArg(Tokens.ARGS_BINDINGS, bindings);
    }

    private byte[] serializeInSession(UUID session, RequestMessage.Builder message) {
        return serializeMessage(
                GRAPH_BINARY, message.processor("session").addArg(Tokens.ARGS_SESSION, session.toString()));
    }

    private byte[] serializeMessage(MessageSerializer<?> serializer, RequestMessage.Builder message) {
        message.addArg(Tokens.ARGS_EVAL_TIMEOUT, request.timeout().toMillis());
        try {
            ByteBuf buffer = serializer.serializeRequestAsBinary(message.create(), new UnpooledByteBufAllocator(false));
            byte[] bytes = ByteBufUtil.getBytes(buffer);
            buffer.release();
            return bytes;
        } catch (SerializationException e) {
            throw new IllegalArgumentException("Cannot serialize request=" + request.name(), e);
        }
    }
}
