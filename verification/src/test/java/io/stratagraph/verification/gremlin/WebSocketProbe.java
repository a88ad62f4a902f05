package io.stratagraph.verification.gremlin;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatus;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;

/** One WebSocket that sends single session requests, to replay the sequences of drivers that the tests cannot install. */
final class WebSocketProbe implements WebSocket.Listener, AutoCloseable {
    static final String OK = "OK";

    /** A message that does not end its response. For Python, one precedes the end of every slow response. */
    private static final String PARTIAL = "partial";

    private static final long TIMEOUT_SECONDS = 60;
    static final HttpClient CLIENT = HttpClient.newHttpClient();
    private static final GraphBinaryMessageSerializerV1 SERIALIZER = new GraphBinaryMessageSerializerV1();

    private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
    private final ByteBuf partialMessage = Unpooled.buffer();
    private final CompletableFuture<Integer> closeStatus = new CompletableFuture<>();
    private final WebSocket socket;

    WebSocketProbe(NodeAddress endpoint, String userAgent) {
        socket = CLIENT.newWebSocketBuilder()
                .header("User-Agent", userAgent)
                .buildAsync(URI.create("ws://" + endpoint + "/gremlin"), this)
                .join();
    }

    /** Encodes a script, bytecode or, if {@code gremlin} is null, the close of the session. */
    static byte[] encodeRequest(String sessionId, Object gremlin) throws IOException {
        return encodeRequest(sessionId, gremlin, Map.of());
    }

    private static byte[] encodeRequest(String sessionId, Object gremlin, Map<String, ?> bindings) throws IOException {
        String operation = gremlin == null ? "close" : gremlin instanceof String ? "eval" : "bytecode";
        RequestMessage.Builder request =
                RequestMessage.build(operation).processor("session").addArg("session", sessionId);
        if (gremlin != null) {
            request.addArg("gremlin", gremlin).addArg("aliases", Map.of("g", "g"));
        }
        if (gremlin instanceof String && !bindings.isEmpty()) {
            request.addArg("bindings", bindings);
        }
        return ByteBufUtil.getBytes(
                SERIALIZER.serializeRequestAsBinary(request.create(), new UnpooledByteBufAllocator(false)));
    }

    /** Returns {@link #OK}, {@link #PARTIAL}, the message of an error response, or "unreadable" and the reader's message. */
    static String describeResponse(ByteBuf message) {
        try {
            ResponseStatus status = SERIALIZER.deserializeResponse(message).getStatus();
            if (status.getCode() == ResponseStatusCode.PARTIAL_CONTENT) {
                return PARTIAL;
            }
            return status.getCode().isSuccess() ? OK : status.getMessage();
        } catch (IOException | IllegalArgumentException e) {
            return "unreadable: " + e.getMessage();
        }
    }

    /** Returns what {@link #describeResponse} does, or "closed". */
    String submit(String sessionId, Object gremlin) throws IOException, InterruptedException {
        return submit(sessionId, gremlin, Map.of());
    }

    String submit(String sessionId, Object gremlin, Map<String, ?> bindings) throws IOException, InterruptedException {
        socket.sendBinary(ByteBuffer.wrap(encodeRequest(sessionId, gremlin, bindings)), true)
                .join();
        return awaitOutcome();
    }

    void sendRequest(String sessionId, Object gremlin) throws IOException {
        socket.sendBinary(ByteBuffer.wrap(encodeRequest(sessionId, gremlin)), true)
                .join();
    }

    String awaitOutcome() throws InterruptedException {
        return outcomes.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Waits for the server's close, and sends {@code gremlin} in place of the reply to it. Returns the close's status. */
    int submitAfterClose(String sessionId, Object gremlin) throws IOException {
        int status = closeStatus.join();
        socket.sendBinary(ByteBuffer.wrap(encodeRequest(sessionId, gremlin)), true)
                .join();
        return status;
    }

    String closeSession(String sessionId) throws IOException, InterruptedException {
        return submit(sessionId, null);
    }

    @Override
    public CompletionStage<?> onBinary(WebSocket source, ByteBuffer data, boolean last) {
        partialMessage.writeBytes(data);
        if (last) {
            String outcome = describeResponse(partialMessage);
            if (!outcome.equals(PARTIAL)) {
                outcomes.add(outcome);
            }
            partialMessage.clear();
        }
        source.request(1);
        return null;
    }

    @Override
    public CompletionStage<?> onClose(WebSocket source, int status, String reason) {
        outcomes.add("closed");
        closeStatus.complete(status);
        // The client replies to the close when this stage completes. The server does not wait for that.
        return new CompletableFuture<>();
    }

    @Override
    public void close() {
        socket.abort();
    }
}
