package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import io.stratagraph.verification.faults.cluster.Commands;
import java.io.IOException;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Python driver takes the first final message that it reads for the end of its request, whatever the message's id. */
@Tag("cluster")
class AbandonedResponseTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final String THREE_MESSAGES = "g.with('batchSize', 1).inject(1, 2, 3)";
    private static final String ENDLESS_READ =
            "g.with('evaluationTimeout', %d).inject(1).repeat(identity()).until(is(2))";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void endsNoRequestWithTheResponseThatFollowsAnUndecodableMessage() throws Exception {
        try (SequentialClient client = new SequentialClient()) {
            String completeId = client.sendScript(THREE_MESSAGES);
            assertThat(client.readFinalMessageId()).isEqualTo(completeId);

            client.sendScript(THREE_MESSAGES);
            client.readMessage();
            // The driver fails on the second message too, so it reads nothing of this response.
            client.sendScript("g.inject(4)");
            client.readMessage();

            for (int count = 0; count < 3; count++) {
                String requestId = client.sendScript("g.inject(5)");
                assertThat(client.readFinalMessageId()).isEqualTo(requestId);
            }
        }
    }

    @Test
    void endsNoRequestWithTheResponseToOneThatWaitedForAPausedServer() throws Exception {
        try (SequentialClient client = new SequentialClient();
                SequentialClient observer = new SequentialClient()) {
            for (int count = 0; count < 200; count++) {
                client.sendScript("g.inject(5)");
                client.readFinalMessageId();
            }
            sendSignal("STOP");
            try {
                client.sendScript("g.inject(5)");
                Thread.sleep(1_000);
            } finally {
                sendSignal("CONT");
            }
            observer.sendScript(ENDLESS_READ.formatted(500));
            observer.readFinalMessageId();

            String requestId = client.sendScript("g.inject(5)");
            assertThat(client.readFinalMessageId()).isEqualTo(requestId);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsNoRequestWithAResponseThatWasReadyAfterTheReadTimeout(boolean usesSession) throws Exception {
        try (SequentialClient client = new SequentialClient();
                SequentialClient observer = new SequentialClient()) {
            if (usesSession) {
                client.arguments.put("session", UUID.randomUUID().toString());
            }
            client.sendScript(ENDLESS_READ.formatted(200));
            observer.sendScript(ENDLESS_READ.formatted(1_000));
            observer.readFinalMessageId();

            String requestId = client.sendScript("g.inject(5)");
            assertThat(client.readFinalMessageId()).isEqualTo(requestId);
        }
    }

    private static void sendSignal(String signal) throws IOException, InterruptedException {
        Commands.runTool(
                "sh",
                "-c",
                "kill -s %s %d"
                        .formatted(
                                signal, cluster.getCluster().getNode("front1").pid()));
    }

    /** Like the Python driver, responds to pings only while it reads a message. */
    private static final class SequentialClient implements WebSocket.Listener, AutoCloseable {
        private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        private final Map<String, String> arguments = new HashMap<>();
        private final StringBuilder partialMessage = new StringBuilder();
        private final WebSocket socket = WebSocketProbe.CLIENT
                .newWebSocketBuilder()
                .header("User-Agent", "NotAvailable Gremlin-Python.3.8.1")
                .buildAsync(URI.create("ws://" + cluster.getEndpoint(0) + "/gremlin"), this)
                .join();

        String sendScript(String script) throws IOException {
            String requestId = UUID.randomUUID().toString();
            arguments.put("gremlin", script);
            socket.sendText(
                            MAPPER.writeValueAsString(Map.of("requestId", requestId, "op", "eval", "args", arguments)),
                            true)
                    .join();
            return requestId;
        }

        JsonNode readMessage() throws IOException, InterruptedException {
            socket.request(1);
            return MAPPER.readTree(messages.poll(60, TimeUnit.SECONDS));
        }

        String readFinalMessageId() throws IOException, InterruptedException {
            JsonNode message = readMessage();
            while (message.at("/status/code").asInt() == 206) {
                message = readMessage();
            }
            return message.get("requestId").asText();
        }

        @Override
        public void onOpen(WebSocket source) {
            // The default would request a message.
        }

        @Override
        public CompletionStage<?> onText(WebSocket source, CharSequence data, boolean last) {
            partialMessage.append(data);
            if (last) {
                messages.add(partialMessage.toString());
                partialMessage.setLength(0);
            } else {
                source.request(1);
            }
            return null;
        }

        @Override
        public void close() {
            socket.abort();
        }
    }
}
