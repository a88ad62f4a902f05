package io.stratagraph.verification.gremlin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;

/** Sends HTTP requests to one front server, as curl would. */
record HttpProbe(HttpClient client, String baseUrl) {
    static final ObjectMapper JSON = new ObjectMapper();
    static final String PLAIN_JSON = "application/vnd.gremlin-v3.0+json;types=false";

    /** Runs for minutes, in little memory. */
    static final String ENDLESS_SCRIPT =
            "g.inject(1..30000).unfold().local(constant(1..30000).unfold().math('_ + 1').sum()).count()";

    static HttpProbe of(NodeAddress endpoint) {
        return new HttpProbe(
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(), "http://" + endpoint);
    }

    HttpResponse<String> post(String path, String body, String... headers) throws IOException, InterruptedException {
        return send("POST", path, body, headers);
    }

    HttpResponse<String> get(String path, String... headers) throws IOException, InterruptedException {
        return send("GET", path, "", headers);
    }

    HttpResponse<String> send(String method, String path, String body, String... headers)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        return client.send(
                (headers.length == 0 ? request : request.headers(headers)).build(),
                HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> postScript(String script, String... headers) throws IOException, InterruptedException {
        return post("/gremlin", JSON.writeValueAsString(Map.of("gremlin", script)), headers);
    }

    /** Returns the results of {@code script} as plain JSON. */
    JsonNode query(String script) throws IOException, InterruptedException {
        HttpResponse<String> response = postScript(script, "Accept", PLAIN_JSON);
        if (response.statusCode() != 200) {
            throw new AssertionError(script + " failed: " + response.body());
        }
        return JSON.readTree(response.body()).at("/result/data");
    }
}
