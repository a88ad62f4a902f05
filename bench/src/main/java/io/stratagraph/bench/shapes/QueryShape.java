package io.stratagraph.bench.shapes;

import io.stratagraph.query.language.Query;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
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

    /** Returns a modifiable map of the {@code bindings} that the script names. */
    public Map<String, Object> selectBindings(Map<String, Object> bindings) {
        Map<String, Object> selected = new HashMap<>(bindings);
        selected.keySet().retainAll(List.of(script.split("\\W+")));
        return selected;
    }

    public Bytecode toBytecode(ShapeGraph graph) {
        return Query.parseTraversal(script, graph.getBindings());
    }

    /** Runs the script with {@code profile()}, and returns its batches of reads. */
    public long countRoundTrips(Client client, ShapeGraph graph) {
        TraversalMetrics profile = client.submit(script + ".profile()", selectBindings(graph.getBindings()))
                .one()
                .get(TraversalMetrics.class);
        return (Long) profile.getMetrics("storage").getAnnotation("roundTrips");
    }
}
