package io.stratagraph.model.codec.typed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecsTest {
    private static final Codec<Mutation> MUTATION_CODEC = Codecs.forType(Mutation.class);

    private sealed interface Shape permits Point, Box {}

    private record Point() implements Shape {}

    private record Box(
            boolean isOpen,
            int count,
            long size,
            double weight,
            @Nullable String name,
            List<Integer> sides) implements Shape {
        private Box {
            if (count < 0) {
                throw new IllegalArgumentException("count=" + count);
            }
        }
    }

    @Test
    void encodesPrivateTypesAsTagAndComponents() {
        Codec<Shape> codec = Codecs.forType(Shape.class);
        Box box = new Box(true, 300, 2, 2.0, "a", List.of(5));
        byte[] expected = {1, 1, (byte) 0xAC, 2, 2, 0x40, 0, 0, 0, 0, 0, 0, 0, 1, 1, 'a', 1, 5};

        assertThat(codec.toBytes(box)).isEqualTo(expected);
        assertThat(codec.fromBytes(expected)).isEqualTo(box);
        assertThat(codec.toBytes(new Point())).containsExactly(0);
        assertThat(codec.fromBytes(new byte[] {0})).isEqualTo(new Point());
    }

    @Test
    void reportsUnknownTagsAndInvalidComponentsAsMalformedData() {
        Codec<Shape> codec = Codecs.forType(Shape.class);
        byte[] negativeCount = {1, 1, -1, -1, -1, -1, 15, 2, 0x40, 0, 0, 0, 0, 0, 0, 0, 0, 0};

        assertThatThrownBy(() -> codec.fromBytes(new byte[] {2}))
                .isInstanceOf(MalformedDataException.class)
                .hasMessage("Unknown tag=2 for type=Shape");
        assertThatThrownBy(() -> codec.fromBytes(negativeCount))
                .isInstanceOf(MalformedDataException.class)
                .hasRootCauseMessage("count=-1");
        assertThatThrownBy(() -> codec.toBytes(null)).hasMessageContaining("The value is null");
    }

    @Provide
    Arbitrary<Object> generateValues() {
        Arbitrary<Object> scalars = Arbitraries.oneOf(
                Arbitraries.of(true, false),
                Arbitraries.bytes(),
                Arbitraries.shorts(),
                Arbitraries.integers(),
                Arbitraries.longs(),
                Arbitraries.floats(),
                Arbitraries.doubles().withSpecialValue(Double.NaN).withSpecialValue(-0.0),
                Arbitraries.bigIntegers(),
                Arbitraries.bigDecimals(),
                Arbitraries.chars(),
                Arbitraries.strings().ofMaxLength(20),
                Arbitraries.longs().map(bits -> new UUID(bits, ~bits)),
                Arbitraries.longs().map(Duration::ofNanos),
                Arbitraries.integers()
                        .map(seconds -> Instant.ofEpochSecond(seconds, 7).atOffset(ZoneOffset.ofHours(-3))),
                Arbitraries.bytes().array(byte[].class).ofMaxSize(9).map(ByteBuffer::wrap));
        return Arbitraries.oneOf(
                scalars,
                scalars.injectNull(0.1).list().ofMaxSize(4),
                scalars.set().ofMaxSize(4),
                Combinators.combine(scalars, scalars).as((key, value) -> Map.of(key, List.of(value))));
    }

    @Property(seed = "1")
    void keepsEachValueAndItsType(@ForAll("generateValues") Object value) {
        byte[] bytes = ValueCodec.INSTANCE.toBytes(value);
        ByteReader reader = new ByteReader(bytes);

        assertThat(ValueCodec.INSTANCE.decode(reader)).isEqualTo(value);
        assertThat(reader.hasRemaining()).isFalse();
    }

    @Property(seed = "2", tries = 200)
    void rejectsEveryTruncatedMutation(@ForAll("generateValues") Object value) {
        Mutation mutation = new Mutation.SetProperty(
                ElementId.of("a"), "key", List.of(new PropertyValue(value, 7L, Map.of("meta", value))));
        byte[] bytes = MUTATION_CODEC.toBytes(mutation);

        assertThat(MUTATION_CODEC.fromBytes(bytes)).isEqualTo(mutation);
        for (int length = 0; length < bytes.length; length++) {
            byte[] prefix = Arrays.copyOf(bytes, length);
            assertThat(catchThrowable(() -> MUTATION_CODEC.fromBytes(prefix)))
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void keepsNullComponentsOfSealedRecords() {
        Codec<ReadCondition> codec = Codecs.forType(ReadCondition.class);
        ReadCondition condition = new ReadCondition.Adjacency(ElementId.of(-5), Direction.IN, "paid", null);

        assertThat(codec.fromBytes(codec.toBytes(condition))).isEqualTo(condition);
    }

    @Test
    void refusesUnsupportedAndDeeplyNestedValues() {
        Object nested = Stream.<Object>iterate(1, List::of)
                .skip(ValueCodec.MAX_NESTING_DEPTH + 1)
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() -> ValueCodec.INSTANCE.toBytes(nested)).hasMessageStartingWith("INVALID_REQUEST:");
        assertThatThrownBy(() -> ValueCodec.INSTANCE.toBytes(Locale.ROOT)).hasMessageContaining("type=Locale");
    }

    @Test
    void parsesOnlyEdgeIdsThatItGenerated() {
        EdgeKey key = new EdgeKey(ElementId.of("a"), "paid", ElementId.of(2), ElementId.of(99), false);

        assertThat(EdgeKey.tryParseGeneratedId(key.toClientId())).isEqualTo(key);
        assertThat(EdgeKey.tryParseGeneratedId(key.toClientId() + "A")).isNull();
        assertThat(EdgeKey.tryParseGeneratedId("e~%%")).isNull();
    }

    @Test
    void namesBothVersionsOfAFormatThatItCannotRead() {
        Codec<Long> codec = Codecs.forType(Long.class);
        byte[] bytes = codec.withFormatVersion("counter", 2).toBytes(7L);
        assertThat(codec.withFormatVersion("counter", 2).fromBytes(bytes)).isEqualTo(7);
        assertThatThrownBy(() -> codec.withFormatVersion("counter", 1).fromBytes(bytes))
                .hasMessage("The counter has formatVersion=2; this release reads only version 1");
    }
}
