package io.stratagraph.protocol.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostingDigestTest {
    @ParameterizedTest
    @CsvSource({"abc, cba, true", "abc, ab, false", "abc, abd, false", "abc, abccc, false", "a, '', false"})
    void hasEqualSumsOnlyForTheSamePostings(String first, String second, boolean expected) {
        BitSet buckets = createDigest(first, new BitSet()).findDifferentBuckets(createDigest(second, new BitSet()));

        assertThat(buckets.isEmpty()).isEqualTo(expected);
    }

    @Test
    void mergedPartsEqualTheWholeAndCollectTheDifferentPosting() {
        PostingDigest whole = createDigest("abcd", new BitSet());
        BitSet buckets = whole.findDifferentBuckets(createDigest("abd", new BitSet()));

        PostingDigest merged = createDigest("ab", buckets);
        merged.add(createDigest("cd", buckets).toPart());

        assertThat(merged.findDifferentBuckets(whole).cardinality()).isZero();
        assertThat(merged.getPostingCount()).isEqualTo(4);
        assertThat(merged.getSelectedPostings()).containsExactly(new byte[] {'c'});
    }

    /** Each character of {@code postings} is one posting. */
    private static PostingDigest createDigest(String postings, BitSet selectedBuckets) {
        PostingDigest digest = new PostingDigest(selectedBuckets);
        postings.chars().forEach(character -> digest.add(new byte[] {(byte) character}));
        return digest;
    }
}
