package io.stratagraph.bench.shapes;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;

/** One named script of a benchmark. */
public record QueryShape(String name, String script) {

    public static List<QueryShape> readAll() {
        return readResource(QueryShape.class, "query-shapes.txt");
    }

    /** Reads the {@code NAME | SCRIPT} lines of a resource in the package of {@code owner}. */
    public static List<QueryShape> readResource(Class<?> owner, String resourceName) {
        try (InputStream input = Objects.requireNonNull(owner.getResourceAsStream(resourceName))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split(" \\| ", 2))
                    .map(fields -> new QueryShape(fields[0], fields[1]))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the bindings of {@code graph} that the script names. */
    Map<String, Object> selectBindings(ShapeGraph graph) {
        return graph.getBindings().entrySet().stream()
                .filter(binding -> script.contains("(" + binding.getKey() + ")"))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Runs the script with {@code profile()}, and so on the general path, and returns its batches of reads. */
    public long countRoundTrips(Client client, ShapeGraph graph) {
        TraversalMetrics profile = client.submit(script + ".profile()", selectBindings(graph))
                .one()
                .get(TraversalMetrics.class);
        return (Long) profile.getMetrics("storage").getAnnotation("roundTrips");
    }
}
