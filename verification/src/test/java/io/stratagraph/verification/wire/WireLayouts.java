package io.stratagraph.verification.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.KeyFormat;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.ClassUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.TypeUtils;
import org.jspecify.annotations.Nullable;

/**
 * Describes types by everything from which {@link Codecs} derives their encoding. A type with a codec of its own also gets
 * the bytes of a sample.
 */
final class WireLayouts {
    /** Instances of the types that cannot be built from arbitrary components. */
    private static final List<Object> FIXED_SAMPLES = List.of(
            SlotTable.divideEvenly(3),
            ClaimKey.forIdempotencyKey("key"),
            createNumberSummary(),
            new TermFilter("key", "words", "operand"),
            new ReadResult.KeyResults(new byte[] {1, 2, 3, 4}, 1, 2),
            new ReadResult.Matches(new byte[] {1, 2, 3, 4}, 1, 9));

    /**
     * Records whose codec omits a last, nullable component that a release has added. Each has a definition without it, which is the
     * released layout, and one with it.
     */
    private static final List<Class<?>> EXTENDED_TYPES = List.of(Schema.class);

    /** The components that the codec of {@link IndexDefinition} writes for an index on one property of vertices, which is the released layout. */
    private record VertexPropertyIndex(
            int id,
            String label,
            String property,
            IndexType type,
            boolean unique,
            KeyFormat keyFormat,
            long readyTimestamp) {
        IndexDefinition toDefinition() {
            return new IndexDefinition(
                    id, IndexScope.ofVertexProperty(label, property), List.of(type), unique, keyFormat, readyTimestamp);
        }
    }

    private static final IndexDefinition COMPOSITE_EDGE_INDEX = new IndexDefinition(
            1,
            new IndexScope(ElementType.EDGE, "s2", List.of("s3", "s4")),
            List.of(IndexType.LONG, IndexType.DATETIME),
            false,
            KeyFormat.CANONICAL,
            5);

    private final Map<String, Class<?>> typesByName = new HashMap<>();
    private final Map<String, String> definitionsByName = new TreeMap<>();

    /** Defines {@code type} and the types that it contains, and returns its name. */
    String addType(AnnotatedType type) {
        String arguments = type instanceof AnnotatedParameterizedType parameterized
                ? "<" + joinItems(parameterized.getAnnotatedActualTypeArguments(), this::addType) + ">"
                : "";
        return addClass(TypeUtils.getRawType(type.getType(), null))
                + arguments
                + (type.isAnnotationPresent(Nullable.class) ? "?" : "");
    }

    Collection<String> getDefinitions() {
        return definitionsByName.values();
    }

    String addClass(Class<?> type) {
        String name = ClassUtils.getShortClassName(type);
        Class<?> knownType = typesByName.putIfAbsent(name, type);
        if (knownType != null) {
            assertThat(knownType).as("The only message type with name=%s", name).isEqualTo(type);
        } else if (type == IndexDefinition.class) {
            definitionsByName.put(
                    name, describeClass(name, VertexPropertyIndex.class) + " samples " + encodeSamples(type));
            definitionsByName.put(
                    name + " extended",
                    describeClass(name, type) + " samples "
                            + HexFormat.of().formatHex(IndexDefinition.CODEC.toBytes(COMPOSITE_EDGE_INDEX)));
        } else if (EXTENDED_TYPES.contains(type)) {
            int componentCount = type.getRecordComponents().length;
            definitionsByName.put(name, describeExtendedRecord(name, type, componentCount - 1));
            definitionsByName.put(name + " extended", describeExtendedRecord(name, type, componentCount));
        } else if (type.getName().startsWith("io.stratagraph.")) {
            boolean hasCodec = FieldUtils.getDeclaredField(type, "CODEC", true) != null;
            definitionsByName.put(
                    name, describeClass(name, type) + (hasCodec ? " samples " + encodeSamples(type) : ""));
        }
        return name;
    }

    private String describeClass(String name, Class<?> type) {
        if (type.isRecord()) {
            return "record %s(%s)".formatted(name, joinItems(type.getRecordComponents(), this::describeComponent));
        }
        if (type.isEnum()) {
            return "enum %s(%s)".formatted(name, joinItems(type.getEnumConstants(), value -> ((Enum<?>) value).name()));
        }
        return type.isSealed()
                ? "sealed %s(%s)".formatted(name, joinItems(type.getPermittedSubclasses(), this::addClass))
                : "class " + name;
    }

    private <T> String describeExtendedRecord(String name, Class<T> type, int componentCount) {
        AtomicInteger counter = new AtomicInteger(1);
        return "record %s(%s) samples %s"
                .formatted(
                        name,
                        joinItems(Arrays.copyOf(type.getRecordComponents(), componentCount), this::describeComponent),
                        HexFormat.of()
                                .formatHex(Codecs.forType(type)
                                        .toBytes(type.cast(createRecord(type, counter, componentCount)))));
    }

    private String describeComponent(RecordComponent component) {
        return addType(component.getAnnotatedType()) + " " + component.getName();
    }

    private static <T> String encodeSamples(Class<T> type) {
        Class<?>[] variants = type.isSealed() ? type.getPermittedSubclasses() : new Class<?>[] {type};
        return joinItems(variants, variant -> {
            T sample = type.cast(createSample(variant, new AtomicInteger()));
            return HexFormat.of().formatHex(Codecs.forType(type).toBytes(sample));
        });
    }

    /** Each scalar takes the next number of {@code counter}, so that exchanged fields change the bytes. */
    private static Object createSample(Type type, AtomicInteger counter) {
        if (type instanceof ParameterizedType parameterized) {
            Type[] arguments = parameterized.getActualTypeArguments();
            Object first = createSample(arguments[0], counter);
            return arguments.length == 1 ? List.of(first) : Map.of(first, createSample(arguments[1], counter));
        }
        Class<?> rawType = (Class<?>) type;
        int number = counter.incrementAndGet();
        for (Object sample : FIXED_SAMPLES) {
            if (sample.getClass() == rawType) {
                return sample;
            }
        }
        if (rawType == PreparedTransaction.class) {
            return new PreparedTransaction(
                    (PrepareRecord) createRecord(PrepareRecord.class, counter), counter.incrementAndGet(), null);
        }
        if (rawType == IndexDefinition.class) {
            return ((VertexPropertyIndex) createRecord(VertexPropertyIndex.class, counter)).toDefinition();
        }
        if (rawType.isRecord()) {
            return createRecord(rawType, counter);
        }
        if (rawType.isEnum()) {
            return rawType.getEnumConstants()[0];
        }
        if (rawType.isSealed()) {
            return createSample(rawType.getPermittedSubclasses()[0], counter);
        }
        return Stream.of(
                        true,
                        number,
                        (long) number,
                        (double) number,
                        "s" + number,
                        new byte[] {(byte) number},
                        new int[] {number},
                        new long[] {number},
                        ElementId.of(number))
                .filter(ClassUtils.primitiveToWrapper(rawType)::isInstance)
                .findFirst()
                .orElseThrow(() -> new AssertionError("Add a sample of type=" + rawType.getName()));
    }

    private static NumberSummary createNumberSummary() {
        NumberSummary summary = new NumberSummary();
        summary.addValue(3L);
        summary.addValue(5L);
        return summary;
    }

    private static Object createRecord(Class<?> type, AtomicInteger counter) {
        return createRecord(type, counter, type.getRecordComponents().length);
    }

    /** The components from {@code componentCount} on are null. */
    private static Object createRecord(Class<?> type, AtomicInteger counter, int componentCount) {
        RecordComponent[] components = type.getRecordComponents();
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(Arrays.copyOf(
                    Stream.of(components)
                            .limit(componentCount)
                            .map(component -> createSample(component.getGenericType(), counter))
                            .toArray(),
                    components.length));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot create a sample of type=" + type.getName(), e);
        }
    }

    private static <T> String joinItems(T[] items, Function<T, String> format) {
        return Stream.of(items).map(format).collect(Collectors.joining(", "));
    }
}
