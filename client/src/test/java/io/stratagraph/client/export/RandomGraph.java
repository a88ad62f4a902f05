package io.stratagraph.client.export;

import io.stratagraph.client.snapshot.MemorySnapshot;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates elements with every type of value, and text that resembles the syntax of CSV files. */
record RandomGraph(Random random) {
    private static final List<String> FRAGMENTS = List.of(
            "", "a", "b", "1", " ", "\t", "\r", "\n", "\r\n", ",", ";", "|", "\\", "\"", ":", ":Int", "[]", "(set)",
            "~", "~id", "~label", "=A1", "#", "1E+10", "Total", "\uFEFF", "\u2003", "\0", "é", "😀");

    MemorySnapshot createSnapshot() {
        List<ElementId> ids = createIds(30);
        List<VertexRecord> vertices = ids.stream()
                .map(id -> new VertexRecord(id, createLabel(), createMap(this::createPropertyValues)))
                .toList();
        List<EdgeRecord> edges = createIds(40).stream()
                .map(id -> new EdgeRecord(
                        new EdgeKey(
                                chooseItem(ids),
                                createLabel(),
                                chooseItem(ids),
                                id,
                                id.isString() || random.nextBoolean()),
                        createMap(this::createValue)))
                .toList();
        return new MemorySnapshot(vertices, edges);
    }

    private List<ElementId> createIds(int maxCount) {
        return Stream.generate(() -> random.nextInt(4) == 0
                        ? ElementId.of(random.nextLong() >> random.nextInt(64))
                        : ElementId.of(createText()))
                .limit(maxCount)
                .distinct()
                .toList();
    }

    private String createText() {
        return String.join("", createList(() -> chooseItem(FRAGMENTS)));
    }

    private String createLabel() {
        String text = createText();
        return text.isEmpty() || random.nextBoolean() ? "common" : text;
    }

    private List<PropertyValue> createPropertyValues() {
        int type = random.nextInt(12);
        return random.nextInt(4) > 0
                ? createList(() -> PropertyValue.of(createValue(type)))
                : createList(() -> new PropertyValue(
                        createValue(), random.nextBoolean() ? null : createValue(), createMap(this::createValue)));
    }

    private Object createValue() {
        return createValue(random.nextInt(23));
    }

    private Object createValue(int type) {
        Instant instant = Instant.ofEpochSecond(
                random.nextLong() >> (20 + random.nextInt(20)),
                random.nextBoolean() ? 0 : random.nextInt(1_000_000_000));
        double specialNumber = chooseItem(List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE));
        return switch (type) {
            case 0 -> random.nextBoolean();
            case 1 -> (byte) random.nextInt();
            case 2 -> (short) random.nextInt();
            case 3 -> random.nextInt(3);
            case 4 -> random.nextLong();
            case 5 -> random.nextBoolean() ? (float) specialNumber : Float.intBitsToFloat(random.nextInt());
            case 6 -> random.nextBoolean() ? specialNumber : Double.longBitsToDouble(random.nextLong());
            case 7 -> instant.atOffset(ZoneOffset.UTC);
            case 8, 9, 10, 11 -> createText();
            case 12 -> instant.atOffset(ZoneOffset.ofTotalSeconds(random.nextInt(-7200, 7200)));
            case 13 -> Date.from(instant);
            case 14 -> new BigInteger(100, random);
            case 15 -> BigDecimal.valueOf(random.nextInt() * 10L, random.nextInt(-5, 30));
            case 16 -> (char) random.nextInt();
            case 17 -> new UUID(random.nextLong(), random.nextLong());
            case 18 -> Duration.ofNanos(random.nextLong() >> random.nextInt(64));
            case 19 -> ByteBuffer.wrap(new BigInteger(40, random).toByteArray());
            case 20 -> createList(() -> random.nextBoolean() ? null : createValue());
            case 21 -> new LinkedHashSet<>(createList(this::createValue));
            default -> Collections.singletonMap(createValue(), random.nextBoolean() ? null : createValue());
        };
    }

    private <V> Map<String, V> createMap(Supplier<V> values) {
        Map<String, V> map = new LinkedHashMap<>();
        for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
            map.put(random.nextBoolean() ? "key" + random.nextInt(3) : createText(), values.get());
        }
        return map;
    }

    private <T> List<T> createList(Supplier<T> items) {
        return Stream.generate(items).limit(1 + random.nextInt(3)).toList();
    }

    private <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
