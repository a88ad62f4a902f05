package io.stratagraph.verification.faults.client;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stratagraph.cli.options.CredentialOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.driver.exception.ResponseException;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;

/** Posts scripts to one front server with the JDK's HTTP client, and reads plain JSON. Thread-safe. */
final class HttpConnection implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final HttpClient client;
    private final HttpRequest.Builder template;

    HttpConnection(NodeAddress front, CredentialOptions credentials, Duration timeout) {
        HttpClient.Builder builder = AdminClient.createHttpBuilder();
        var sslContext = credentials.createSslContext();
        if (sslContext != null) {
            builder.sslContext(sslContext.context());
        }
        client = builder.build();
        template = HttpRequest.newBuilder(
                        URI.create((sslContext == null ? "http://" : "https://") + front + "/gremlin"))
                .header("Content-Type", "application/json")
                .header("Accept", "application/vnd.gremlin-v3.0+json;types=false")
                .timeout(timeout);
        String authorization = credentials.getAuthorization();
        if (authorization != null) {
            template.header("Authorization", authorization);
        }
    }

    /** Throws the server's error as the driver's {@link ResponseException}. */
    List<Object> submit(String script) throws IOException, InterruptedException, ResponseException {
        HttpRequest request = template.copy()
                .POST(HttpRequest.BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(Map.of("gremlin", script))))
                .build();
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        JsonNode body = MAPPER.readTree(response.body());
        if (response.statusCode() != 200) {
            throw new ResponseException(
                    ResponseStatusCode.SERVER_ERROR, body.path("message").asText());
        }
        return MAPPER.treeToValue(body.requiredAt("/result/data"), new TypeReference<List<Object>>() {});
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
