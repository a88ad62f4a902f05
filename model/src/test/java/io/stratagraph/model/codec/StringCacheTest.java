package io.stratagraph.model.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StringCacheTest {
    /** Few distinct bytes make strings that differ only in their length, in one byte or in the bytes before them. */
    @Test
    void decodesEverySliceLikeTheStringConstructor() {
        Random random = new Random(1);
        byte[] alphabet = {0, 0, 0, 0, 0, 0, 'a', (byte) 0xC3, (byte) 0xA9};
        byte[] bytes = new byte[64];
        for (int round = 0; round < 500_000; round++) {
            bytes[random.nextInt(bytes.length)] = alphabet[random.nextInt(alphabet.length)];
            int length = random.nextInt(20);
            int offset = random.nextInt(bytes.length - length + 1);

            assertThat(StringCache.decode(bytes, offset, length))
                    .isEqualTo(new String(bytes, offset, length, StandardCharsets.UTF_8));
        }
    }

    @Test
    void returnsTheInternedInstanceOfARecurringString() {
        byte[] bytes = "g.V().elementMap()".getBytes(StandardCharsets.UTF_8);
        for (int round = 0; round < 10_000; round++) {
            StringCache.decode(bytes, 6, 10);
        }

        assertThat(StringCache.decode(bytes, 6, 10)).isSameAs("elementMap");
    }
}
