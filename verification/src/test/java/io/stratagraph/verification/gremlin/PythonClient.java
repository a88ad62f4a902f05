package io.stratagraph.verification.gremlin;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.util.MessageSerializer;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.GraphSONMessageSerializerV3;

/** Reads as the Python driver does: only for a request, and with {@code autoping=False} also a ping's payload as a message. */
final class PythonClient implements AutoCloseable {
    record Message(String requestId, int statusCode, String statusText, List<?> results) {}

    private static final int NO_CONTENT = 204;
    private static final int PARTIAL_CONTENT = 206;

    private final BlockingWebSocket socket;
    private final boolean usesAutoping;
    private final MessageSerializer<?> serializer;
    private String sessionId;

    PythonClient(NodeAddress endpoint) throws IOException {
        this(endpoint, true, true);
    }

    PythonClient(NodeAddress endpoint, boolean usesAutoping, boolean usesGraphSon) throws IOException {
        this.socket = new BlockingWebSocket(endpoint, "NotAvailable Gremlin-Python.3.8.1");
        this.usesAutoping = usesAutoping;
        this.serializer = usesGraphSon ? new GraphSONMessageSerializerV3() : new GraphBinaryMessageSerializerV1();
    }

    void useSession() {
        sessionId = UUID.randomUUID().toString();
    }

    /** Returns the request's id. */
    String sendScript(String script) throws IOException {
        return sendRequest("eval", script);
    }

    String sendBytecode(Traversal<?, ?> traversal) throws IOException {
        return sendRequest("bytecode", traversal.asAdmin().getBytecode());
    }

    /** Returns the results up to the first empty batch, as the driver's iterator does, or throws with the text of its exception. */
    List<Object> submitScript(String script) throws IOException {
        String requestId = sendScript(script);
        List<Object> results = new ArrayList<>();
        boolean hasEmptyBatch = false;
        Message message;
        do {
            message = readMessage();
            if (!message.requestId().equals(requestId)) {
                throw new IOException("KeyError: " + message.requestId());
            }
            if (message.statusCode() > PARTIAL_CONTENT) {
                throw new IOException(message.statusCode() + ": " + message.statusText());
            }
            hasEmptyBatch |=
                    message.statusCode() == NO_CONTENT || message.results().isEmpty();
            if (!hasEmptyBatch) {
                results.addAll(message.results());
            }
        } while (message.statusCode() == PARTIAL_CONTENT);
        return results;
    }

    Message readMessage() throws IOException {
        byte[] payload =
                usesAutoping ? socket.readMessage() : socket.readFrame().payload();
        if (serializer instanceof GraphSONMessageSerializerV3) {
            JsonNode message = HttpProbe.JSON.readTree(payload);
            List<Integer> results = new ArrayList<>();
            message.at("/result/data/@value")
                    .forEach(item -> results.add(item.path("@value").asInt()));
            return new Message(
                    message.required("requestId").asText(),
                    message.requiredAt("/status/code").asInt(),
                    message.at("/status/message").asText(),
                    results);
        }
        ResponseMessage message = serializer.deserializeResponse(Unpooled.wrappedBuffer(payload));
        return new Message(
                message.getRequestId().toString(),
                message.getStatus().getCode().getValue(),
                message.getStatus().getMessage(),
                message.getResult().getData() instanceof List<?> results ? results : List.of());
    }

    String readFinalMessageId() throws IOException {
        Message message = readMessage();
        while (message.statusCode() == PARTIAL_CONTENT) {
            message = readMessage();
        }
        return message.requestId();
    }

    /** Sends {@code script} so that it is complete only {@code delay} after its first byte. */
    void sendScriptSlowly(String script, Duration delay) throws IOException, InterruptedException {
        socket.sendAllButLastByte(encodeRequest(createRequest("eval", script)));
        Thread.sleep(delay);
        socket.sendWithheldByte();
    }

    private String sendRequest(String operation, Object gremlin) throws IOException {
        RequestMessage request = createRequest(operation, gremlin);
        socket.sendMessage(encodeRequest(request));
        return request.getRequestId().toString();
    }

    private byte[] encodeRequest(RequestMessage request) throws IOException {
        return ByteBufUtil.getBytes(serializer.serializeRequestAsBinary(request, new UnpooledByteBufAllocator(false)));
    }

    private RequestMessage createRequest(String operation, Object gremlin) {
        RequestMessage.Builder builder =
                RequestMessage.build(operation).addArg("gremlin", gremlin).addArg("aliases", Map.of("g", "g"));
        if (sessionId != null) {
            builder.addArg("session", sessionId);
        }
        return builder.create();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
