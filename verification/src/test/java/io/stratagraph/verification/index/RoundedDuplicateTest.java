package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.schema.IndexType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The build of a unique {@code double} index finds the stored numbers that are equal only after rounding. */
class RoundedDuplicateTest {
    private final Front front = new IndexCluster(1, 3, 1).addFront(false);

    static Stream<Arguments> listPairs() {
        return Stream.of(
                Arguments.of(19.99f, new BigDecimal("19.99"), true),
                Arguments.of(0.1f, new BigDecimal("0.10"), true),
                Arguments.of(16_777_216f, 16_777_217, true),
                Arguments.of(1e10f, BigInteger.TEN.pow(10), true),
                Arguments.of(19.99f, 19.99d, false),
                Arguments.of(16_777_216, 16_777_217, false));
    }

    @ParameterizedTest
    @MethodSource("listPairs")
    void refusesExactlyTheEqualPairs(Object first, Object second, boolean areEqual) {
        front.addVertices(2, id -> id == 0 ? first : second);

        assertThat(buildIndex()).hasSize(areEqual ? 1 : 0).allMatch(failure -> failure.contains("has 1 duplicates"));
    }

    @Test
    void findsAPairThatSeveralTransactionsSeparate() {
        float rounded = 0x1p30f;
        // The doubles lie between the pair in the index, and equal neither.
        front.addVertices(10_000, id -> switch ((int) id) {
            case 0 -> (Object) rounded;
            case 1 -> (Object) ((int) rounded + 1);
            default -> (Object) (rounded + id / 16_384d);
        });

        assertThat(buildIndex()).singleElement().asString().contains("has 1 duplicates");
    }

    @Test
    void acceptsBothNumbersOnOneVertexAndManyLargeFloats() {
        front.addVertices(1_000, id -> 0x1p30f + 128 * id);
        front.set(0, 19.99f, new BigDecimal("19.99"));

        assertThat(buildIndex()).isEmpty();
    }

    private List<String> buildIndex() {
        return front.applySchema(Front.createIndex(KEY, IndexType.DOUBLE, true));
    }
}
