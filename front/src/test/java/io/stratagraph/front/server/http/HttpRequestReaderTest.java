package io.stratagraph.front.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.Authenticator;
import io.stratagraph.front.server.access.BrowserGuard;
import io.stratagraph.front.server.access.ConnectionAuthenticator;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.UserFile;
import io.stratagraph.front.server.lane.BufferAccount;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.wire.RequestHeader;
import io.stratagraph.runtime.work.MemoryPool;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection without credentials to a server that requires them. */
class HttpRequestReaderTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private MemoryPool memory = new MemoryPool(1 << 20);
    private Authenticator authenticator;

    @BeforeEach
    void createAuthenticator(@TempDir Path directory) throws IOException {
        Path users = directory.resolve("users");
        UserFile.write(users, List.of(new UserFile.User("ann", Role.READ, PasswordHash.create("correct:horse"))));
        authenticator = new Authenticator(users);
    }

    @AfterEach
    void closeChannel() {
        authenticator.close();
        channel.finishAndReleaseAll();
    }

    private void openConnection(Authenticator serverAuthenticator) {
        channel.freezeTime();
        channel.pipeline()
                .addLast(
                        BoundedHeadersFactory.createServerCodec(),
                        new HttpRequestReader(
                                new ConnectionAuthenticator(channel, serverAuthenticator),
                                new BrowserGuard(List.of(), List.of(), true),
                                memory));
    }

    private ReceivedRequest sendText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, StandardCharsets.UTF_8));
        return channel.readInbound();
    }

    private void passTimeout() {
        channel.advanceTimeBy(ConnectionAuthenticator.TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.runScheduledPendingTasks();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 60000000",
                "Transfer-Encoding: chunked",
                "Content-Length: 60000000\r\nExpect: 100-continue",
                "Content-Length: 60000000\r\nUpgrade: websocket",
                "Transfer-Encoding: chunked\r\nUpgrade: websocket"
            })
    void refusesABodyFromTheHeaders(String headers) {
        openConnection(authenticator);
        assertThat(sendText("POST /gremlin HTTP/1.1\r\n" + headers + "\r\n\r\n").refusal())
                .isEqualTo(ClientError.UNAUTHENTICATED);
        assertThat(channel.outboundMessages()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"/admin/restore/load, 120, true", "/admin/restore/load, 129, false", "/gremlin, 65, false"})
    void admitsTheLargestElementOfARestore(String path, int mebibyteCount, boolean isAdmitted) {
        memory = new MemoryPool(1 << 30);
        openConnection(null);
        ReceivedRequest refused = sendText("POST %s HTTP/1.1\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n"
                .formatted(path, mebibyteCount << 20));
        assertThat(refused == null).isEqualTo(isAdmitted);
    }

    @ParameterizedTest
    @CsvSource({"1, 17", "200, 40"})
    void limitsAnOperatorRequestByTheRequestMemory(int memoryMebibytes, int limitMebibytes) {
        memory = new MemoryPool(memoryMebibytes << 20);
        openConnection(null);
        String head = "POST /admin/load HTTP/1.1\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n"
                .formatted((limitMebibytes << 20) + 1);

        assertThat(sendText(head).refusal())
                .asString()
                .contains("maxBodyBytes=" + (limitMebibytes << 20), "larger heap");
    }

    @Test
    void keepsOnlyTheStartOfARefusedDriverMessageAndReadsTheNextRequest() {
        openConnection(authenticator);
        ReceivedRequest refused = sendText(
                "POST / HTTP/1.1\r\nContent-Type: application/vnd.graphbinary-v1.0\r\nContent-Length: 20000\r\n\r\n"
                        + "x".repeat(10_000));
        assertThat(refused.bodyEnd()).isNotDone();
        assertThat(sendText("x".repeat(10_000) + "GET /next HTTP/1.1\r\n\r\n")
                        .message()
                        .uri())
                .isEqualTo("/next");
        assertThat(refused.bodyEnd()).isDone();
        assertThat(refused.message().content().readableBytes()).isEqualTo(RequestHeader.PREFIX_BYTES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "POST /grem", "POST / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n"})
    void closesAConnectionThatDoesNotAuthenticate(String text) {
        openConnection(authenticator);
        sendText(text);
        assertThat(channel.isOpen()).isTrue();
        passTimeout();
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void keepsAConnectionWhoseRequestWasAccepted() {
        openConnection(null);
        assertThat(sendText("POST / HTTP/1.1\r\n\r\n").login()).isNotNull();
        passTimeout();
        assertThat(channel.isOpen()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "NotAvailable Gremlin-Java.3.8.1 25 Linux.6 amd64, websocket, true",
        "NotAvailable Gremlin-Java.3.8.1 25 Linux.6 amd64, none, false",
        "Mozilla/5.0 (X11; Linux x86_64), websocket, false"
    })
    void acceptsARewrittenHostOnlyInTheHandshakeOfADriver(String userAgent, String upgrade, boolean isAccepted) {
        openConnection(null);
        ReceivedRequest request = sendText(
                "GET /gremlin HTTP/1.1\r\nHost: upstream\r\nOrigin: http://proxy.example:8100\r\nUser-Agent: %s\r\nUpgrade: %s\r\n\r\n"
                        .formatted(userAgent, upgrade));
        assertThat(request.refusal() == null).isEqualTo(isAccepted);
    }

    @Test
    void refusesTheBodyThatIsEvictedAndReadsTheNextRequest() {
        openConnection(null);
        sendText("POST / HTTP/1.1\r\nContent-Length: 200001\r\n\r\n" + "x".repeat(200_000));
        assertThat(memory.getReservedBytes()).isGreaterThanOrEqualTo(200_000);
        memory.openAccount(null).forceReserve(900_000);

        assertThat(memory.openAccount(null).tryReserve(100)).isTrue();

        assertThat(sendText("x").refusal()).isEqualTo(BufferAccount.REFUSAL);
        assertThat(sendText("POST / HTTP/1.1\r\nContent-Length: 1\r\n\r\nx").refusal())
                .isNull();
        assertThat(memory.getReservedBytes()).isEqualTo(900_100);
    }

    @Test
    void refusesARequestWithTooManyHeadersBeforeTheirEnd() {
        openConnection(authenticator);

        assertThat(sendText("GET /status HTTP/1.1\r\n" + "a:\r\n".repeat(200))
                        .refusal()
                        .message())
                .contains("malformed HTTP request");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "4093, true", "10000, true", "15900, true", "19900, false"})
    void tellsWhetherTheDiscardedPartOfABodyMayNameASession(int sessionIndex, boolean isExpected) {
        openConnection(null);
        channel.pipeline().get(HttpRequestReader.class).refuseConnection(BufferAccount.REFUSAL);
        String body = new StringBuilder("x".repeat(19_993))
                .insert(sessionIndex, "session")
                .toString();

        assertThat(sendText("POST / HTTP/1.1\r\nContent-Length: 20000\r\n\r\n" + body)
                        .mayLackSession())
                .isEqualTo(isExpected);
    }
}
