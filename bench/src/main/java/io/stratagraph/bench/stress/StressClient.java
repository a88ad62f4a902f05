package io.stratagraph.bench.stress;

import io.stratagraph.bench.stress.Outcome.Kind;
import io.stratagraph.bench.stress.StressRequest.Delivery;
import io.stratagraph.runtime.NodeAddress;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.tinkerpop.gremlin.util.ser.SerTokens;

/** Sends one request at a time to one front server. Confined to one thread. */
final class StressClient implements AutoCloseable {
    /** The time beyond a request's timeout in which the request and its results must have been transferred. */
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(15);

    private static final int TRANSACTION_REQUEST_COUNT = 3;
    private static final int PIPELINED_REQUEST_COUNT = 8;

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final NodeAddress endpoint;
    private StressConnection connection;

    StressClient(NodeAddress endpoint) {
        this.endpoint = endpoint;
        this.connection = new StressConnection(http, endpoint);
    }

    Outcome sendRequest(StressRequest request) throws InterruptedException {
        try {
            return deliverRequest(request).get();
        } catch (ExecutionException e) {
            replaceConnection();
            return request.delivery() == Delivery.DELAYED_READ && !(e.getCause() instanceof TimeoutException)
                    ? new Outcome(Kind.DISCONNECTED, "")
                    : new Outcome(Kind.UNANSWERED, String.valueOf(e.getCause()));
        }
    }

    private CompletableFuture<Outcome> deliverRequest(StressRequest request)
            throws InterruptedException, ExecutionException {
        RequestEncoder encoder = new RequestEncoder(request);
        return switch (request.delivery()) {
            case SCRIPT -> exchangeMessage(request, encoder.encodeScript());
            case BYTECODE -> exchangeMessage(request, encoder.encodeBytecode());
            case GRAPHSON -> exchangeMessage(request, encoder.encodeGraphSon());
            case HTTP -> limitWait(request, postBody(encoder.encodeHttpBody()));
            case TRANSACTION -> runTransaction(encoder, TRANSACTION_REQUEST_COUNT, true);
            case ABANDONED_TRANSACTION -> runTransaction(encoder, 1, false);
            case PIPELINE -> runPipeline(encoder);
            case DELAYED_READ -> {
                limitWait(request, connection.sendMessage(encoder.encodeScript()))
                        .get();
                Thread.sleep(request.timeout());
                yield limitWait(request, connection.readOutcome());
            }
            case DISCONNECT -> {
                limitWait(request, connection.sendMessage(encoder.encodeScript()))
                        .get();
                Thread.sleep(request.timeout().dividedBy(10));
                replaceConnection();
                yield CompletableFuture.completedFuture(new Outcome(Kind.DISCONNECTED, ""));
            }
        };
    }

    private CompletableFuture<Outcome> exchangeMessage(StressRequest request, byte[] message) {
        StressConnection current = connection;
        return limitWait(request, current.sendMessage(message).thenCompose(_ -> current.readOutcome()));
    }

    /** Stops at the first request that does not finish, and returns its outcome. */
    private CompletableFuture<Outcome> runTransaction(RequestEncoder encoder, int requestCount, boolean commits) {
        UUID session = UUID.randomUUID();
        CompletableFuture<Outcome> outcome =
                exchangeMessage(encoder.request(), encoder.encodeTransactionControl(session, "begin"));
        for (int index = 0; index < requestCount + (commits ? 1 : 0); index++) {
            byte[] message = index < requestCount
                    ? encoder.encodeInSession(session)
                    : encoder.encodeTransactionControl(session, "commit");
            outcome = outcome.thenCompose(previous -> previous.kind() == Kind.FINISHED
                    ? exchangeMessage(encoder.request(), message)
                    : CompletableFuture.completedFuture(previous));
        }
        return outcome;
    }

    /** Reads while it sends, as a driver does, and returns the worst outcome. */
    private CompletableFuture<Outcome> runPipeline(RequestEncoder encoder) {
        StressConnection current = connection;
        CompletableFuture<?> sent = CompletableFuture.completedFuture(current);
        CompletableFuture<Outcome> worst = CompletableFuture.completedFuture(Outcome.FINISHED);
        for (int index = 0; index < PIPELINED_REQUEST_COUNT; index++) {
            byte[] message = encoder.encodeScript();
            sent = sent.thenCompose(_ -> current.sendMessage(message));
            worst = worst.thenCompose(previous -> limitWait(encoder.request(), current.readOutcome())
                    .thenApply(next -> next.kind().compareTo(previous.kind()) > 0 ? next : previous));
        }
        return worst;
    }

    private CompletableFuture<Outcome> postBody(byte[] body) {
        HttpRequest post = HttpRequest.newBuilder(URI.create("http://" + endpoint + "/gremlin"))
                .header("Content-Type", SerTokens.MIME_GRAPHSON_V3)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        HttpResponse.BodyHandler<Outcome> handler = response -> response.statusCode() == HttpURLConnection.HTTP_OK
                ? BodySubscribers.replacing(Outcome.FINISHED)
                : BodySubscribers.mapping(
                        BodySubscribers.ofByteArray(), error -> Outcome.parseError(ByteBuffer.wrap(error)));
        return http.sendAsync(post, handler).thenApply(HttpResponse::body);
    }

    private static <T> CompletableFuture<T> limitWait(StressRequest request, CompletableFuture<T> future) {
        return future.orTimeout(request.timeout().plus(TRANSFER_TIMEOUT).toMillis(), TimeUnit.MILLISECONDS);
    }

    private void replaceConnection() {
        connection.close();
        connection = new StressConnection(http, endpoint);
    }

    @Override
    public void close() {
        connection.close();
        http.shutdownNow();
    }
}
