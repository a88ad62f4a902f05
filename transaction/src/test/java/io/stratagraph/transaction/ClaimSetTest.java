package io.stratagraph.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClaimSetTest {
    private static final IndexDefinition INDEX = new IndexDefinition(0, "account", "email", IndexType.STRING, true, 0);
    private static final List<PropertyValue> VALUE = List.of(PropertyValue.of("a@example.test"));

    /** Each digit is a vertex id. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # stored owners, had the value, have it now, keeps duplicates, expected owners, newly shared
            '',  '',  1,   false, 1,   false
            1,   1,   2,   false, 2,   false
            1,   2,   '',  false, 1,   false
            12,  1,   1,   false, 12,  false
            12,  1,   '',  false, 2,   false
            12,  12,  '',  false, '',  false
            12,  12,  3,   false, 3,   false
            1,   '',  1,   true,  1,   false
            1,   '',  2,   true,  12,  true
            '',  '',  12,  true,  12,  true
            12,  '',  3,   true,  123, false
            """)
    void movesOwners(
            String stored,
            String before,
            String after,
            boolean keepsDuplicates,
            String expected,
            boolean isNewlyShared) {
        List<Mutation> mutations = new ArrayList<>();

        List<ClaimKey> sharedKeys =
                createClaims(before, after).appendMutations(List.of(encodeOwners(stored)), keepsDuplicates, mutations);

        byte[] actual = encodeOwners(stored);
        for (Mutation mutation : mutations) {
            actual = mutation instanceof Mutation.PutClaim put ? put.value() : new byte[0];
        }
        assertThat(actual).isEqualTo(encodeOwners(expected));
        assertThat(sharedKeys).hasSize(isNewlyShared ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"1, '', 2", "'', '', 12", "1, 1, 12", "12, '', 3", "12, 1, 3", "1, 2, 3"})
    void refusesFurtherOwner(String stored, String before, String after) {
        assertThatThrownBy(() -> createClaims(before, after)
                        .appendMutations(List.of(encodeOwners(stored)), false, new ArrayList<>()))
                .hasMessageStartingWith("CONSTRAINT_VIOLATION");
    }

    private static ClaimSet createClaims(String before, String after) {
        ClaimSet claims = new ClaimSet();
        for (String id : List.of("1", "2", "3")) {
            claims.replaceValues(
                    INDEX,
                    ElementId.of(id),
                    before.contains(id) ? VALUE : List.of(),
                    after.contains(id) ? VALUE : List.of());
        }
        return claims;
    }

    private static byte[] encodeOwners(String ids) {
        return ClaimOwners.VERTICES.encode(
                ids.chars().mapToObj(id -> ElementId.of(Character.toString(id))).toList());
    }
}
