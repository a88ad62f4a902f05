package io.stratagraph.bench.features;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;

/**
 * A data set of {@code size} indexed items and a hub vertex that has an edge and a list value for each. Data sets of
 * different sizes share no label or id.
 */
public record FeatureGraph(int size) {
    private static final int LOAD_BATCH_SIZE = 2_000;

    /** Returns the indexes that the data set needs, as lines of a schema file. */
    public String describeIndexes() {
        return """
                  - {label: %1$s, property: email, type: string, unique: true}
                  - {label: %1$s, property: number, type: long}
                  - {label: %1$s, property: ip, type: ip}
                  - {label: %1$s, property: street, type: text}
                """.formatted(getItemLabel());
    }

    public void load(Client client) {
        client.submit("g.addV('hub').property(id, hub).property('size', n)", getBindings())
                .all()
                .join();
        for (List<Integer> numbers : IntStream.range(0, size)
                .boxed()
                .gather(Gatherers.windowFixed(LOAD_BATCH_SIZE))
                .toList()) {
            Map<String, Object> bindings = Map.of(
                    "hub", getHubId(),
                    "numbers", numbers,
                    "items", numbers.stream().map(this::createItem).toList(),
                    "edges", numbers.stream().map(this::createEdge).toList());
            client.submit("""
                    g.inject(items).unfold().mergeV().iterate()
                    g.inject(edges).unfold().mergeE().iterate()
                    g.inject(numbers).unfold().as('x').V(hub).property(list, 'tag', select('x'), 'since', select('x')).iterate()
                    """, bindings).all().join();
        }
    }

    Map<String, Object> getBindings() {
        return Map.of(
                "n", size,
                "hub", getHubId(),
                "itemLabel", getItemLabel(),
                "fixedKey", "key" + size,
                "ids", listValues(this::getItemId),
                "edgeIds", listValues(this::getEdgeId),
                "emails", listValues(FeatureGraph::getEmail),
                "emailRows", listValues(number -> Map.of(T.label, getItemLabel(), "email", getEmail(number))),
                "numberRows", listValues(number -> Map.of(T.label, getItemLabel(), "number", number)));
    }

    private Map<Object, Object> createItem(int number) {
        return Map.of(
                T.id,
                getItemId(number),
                T.label,
                getItemLabel(),
                "email",
                getEmail(number),
                "number",
                number,
                "ip",
                "10.%d.%d.%d".formatted(number >> 16 & 255, number >> 8 & 255, number & 255),
                "street",
                number + " High Street");
    }

    private Map<Object, Object> createEdge(int number) {
        return Map.of(
                T.id,
                getEdgeId(number),
                T.label,
                "owns",
                Direction.OUT,
                getHubId(),
                Direction.IN,
                getItemId(number),
                "weight",
                Integer.reverse(number));
    }

    private List<Object> listValues(IntFunction<Object> valueOfNumber) {
        return IntStream.range(0, size).mapToObj(valueOfNumber).toList();
    }

    private String getItemLabel() {
        return "item" + size;
    }

    private String getHubId() {
        return "hub" + size;
    }

    private String getItemId(int number) {
        return "v" + size + "-" + number;
    }

    private String getEdgeId(int number) {
        return "e" + size + "-" + number;
    }

    private static String getEmail(int number) {
        return number + "@example.test";
    }
}
