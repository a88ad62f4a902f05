package io.stratagraph.bench.stress;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * The data that the generated requests use: {@code itemCount} indexed items that link to each other and to one supernode,
 * documents with an indexed value of 40 KB, and blobs of 8 MB. Its labels and ids start with {@code stress}.
 */
public record StressGraph(int itemCount) {
    public static final String SCHEMA = """
            indexes:
              - {label: stress_item, property: email, type: string, unique: true}
              - {label: stress_item, property: number, type: long}
              - {label: stress_item, property: street, type: text}
              - {label: stress_document, property: body, type: string}
            """;

    private static final String HUB_ID = "stress-hub";
    private static final int ITEMS_PER_DOCUMENT = 50;
    private static final int ITEMS_PER_BLOB = 2_500;
    private static final int ITEM_BATCH_SIZE = 1_000;
    private static final int BLOB_PART_COUNT = 8;
    private static final int BODY_LENGTH = 40_000;
    private static final int MAX_TEXT_LENGTH = 1_000_000;
    private static final int MAX_KEY_COUNT = 50_000;

    /** Creates the graph, unless an earlier run has completed it. */
    public void load(Client client) {
        Map<String, Object> marker = Map.of("hub", HUB_ID, "itemCount", itemCount);
        if (runScript(client, "g.V(hub).has('item_count', gte(itemCount)).id()", marker)
                .isEmpty()) {
            writeElements((script, bindings) -> runScript(client, script, bindings));
            runScript(client, "g.V(hub).property('item_count', itemCount).iterate()", marker);
        }
    }

    private static List<Result> runScript(Client client, String script, Map<String, Object> bindings) {
        return client.submit(script, bindings).all().join();
    }

    private void writeElements(BiConsumer<String, Map<String, Object>> writer) {
        String mergeVertices = "g.inject(rows).unfold().mergeV().iterate()";
        writer.accept(mergeVertices, Map.of("rows", List.of(Map.of(T.id, HUB_ID, T.label, "stress_hub"))));
        for (int start = 0; start < itemCount; start += ITEM_BATCH_SIZE) {
            writer.accept(mergeVertices, Map.of("rows", listBatch(start, StressGraph::createItem)));
        }
        List<IntFunction<Object>> edgeKinds = List.of(
                number -> createEdge("stress_paid", number, HUB_ID),
                number -> createEdge("stress_link", number, getItemId((number + 1) % itemCount)),
                number -> createEdge("stress_link", number, getItemId((int) (number * 7_919L % itemCount))));
        for (IntFunction<Object> edgeKind : edgeKinds) {
            for (int start = 0; start < itemCount; start += ITEM_BATCH_SIZE) {
                writer.accept("g.inject(rows).unfold().mergeE().iterate()", Map.of("rows", listBatch(start, edgeKind)));
            }
        }
        String setText = "g.mergeV(row).property(name, text).iterate()";
        for (int number = 0; number < getDocumentCount(); number++) {
            Map<T, Object> row = Map.of(T.id, getDocumentId(number), T.label, "stress_document");
            writer.accept(setText, Map.of("row", row, "name", "body", "text", createText(number, BODY_LENGTH)));
        }
        for (int part = 0; part < getBlobCount() * BLOB_PART_COUNT; part++) {
            Map<T, Object> row = Map.of(T.id, getBlobId(part / BLOB_PART_COUNT), T.label, "stress_blob");
            String name = "part" + part % BLOB_PART_COUNT;
            writer.accept(setText, Map.of("row", row, "name", name, "text", createText(part, MAX_TEXT_LENGTH)));
        }
    }

    /** Returns a value of random size for the binding {@code name}, or null if there is no such binding. */
    @Nullable
    Object createBinding(String name, RandomGenerator random) {
        return switch (name) {
            case "hub" -> HUB_ID;
            case "item" -> getItemId(random.nextInt(itemCount));
            case "itemIds" -> listRandomRange(random, itemCount, StressGraph::getItemId);
            case "documentIds" -> listRandomRange(random, getDocumentCount(), StressGraph::getDocumentId);
            case "blobIds" -> listRandomRange(random, getBlobCount(), StressGraph::getBlobId);
            case "numbers" -> listRandomRange(random, itemCount, number -> number);
            case "emails" -> listRandomRange(random, itemCount, StressGraph::getEmail);
            case "rows" ->
                listRandomRange(
                        random,
                        Math.ceilDiv(itemCount, 2),
                        number -> Map.of(T.label, "stress_item", "email", getEmail(4 * number)));
            case "propertyMap" ->
                IntStream.range(0, drawSize(random, MAX_KEY_COUNT))
                        .boxed()
                        .collect(Collectors.toMap(number -> "key" + number, number -> number));
            case "body" -> createText(random.nextInt(), BODY_LENGTH);
            case "text" -> createText(random.nextInt(), drawSize(random, MAX_TEXT_LENGTH));
            default -> null;
        };
    }

    /** Returns a size from 1 to {@code maxSize}: the maximum, a uniform one or a log-uniform one, equally often. */
    static int drawSize(RandomGenerator random, int maxSize) {
        return switch (random.nextInt(3)) {
            case 0 -> maxSize;
            case 1 -> 1 + random.nextInt(maxSize);
            default -> (int) StrictMath.pow(maxSize, random.nextDouble());
        };
    }

    private static List<Object> listRandomRange(RandomGenerator random, int maxSize, IntFunction<Object> factory) {
        int size = drawSize(random, maxSize);
        int start = random.nextInt(maxSize - size + 1);
        return IntStream.range(start, start + size).mapToObj(factory).toList();
    }

    private List<Object> listBatch(int start, IntFunction<Object> factory) {
        return IntStream.range(start, Math.min(itemCount, start + ITEM_BATCH_SIZE))
                .mapToObj(factory)
                .toList();
    }

    private static Map<Object, Object> createItem(int number) {
        return Map.ofEntries(
                Map.entry(T.id, getItemId(number)),
                Map.entry(T.label, "stress_item"),
                Map.entry("email", getEmail(number)),
                Map.entry("number", number),
                Map.entry("score", number % 1_000),
                Map.entry("street", number + " High Street"));
    }

    private static Map<Object, Object> createEdge(String label, int number, String targetId) {
        return Map.of(T.label, label, Direction.OUT, getItemId(number), Direction.IN, targetId, "amount", number);
    }

    private static String createText(int number, int length) {
        String phrase = "a text " + number + " ";
        return phrase.repeat(Math.ceilDiv(length, phrase.length())).substring(0, length);
    }

    private int getDocumentCount() {
        return Math.ceilDiv(itemCount, ITEMS_PER_DOCUMENT);
    }

    private int getBlobCount() {
        return Math.ceilDiv(itemCount, ITEMS_PER_BLOB);
    }

    private static String getItemId(int number) {
        return "stress-" + number;
    }

    private static String getDocumentId(int number) {
        return "stress-document-" + number;
    }

    private static String getBlobId(int number) {
        return "stress-blob-" + number;
    }

    private static String getEmail(int number) {
        return number + "@example.test";
    }
}
