package io.stratagraph.model.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Short ranges are copied as one long, except near the end of an array. */
class ByteWriterTest {
    private final Random random = new Random(1);

    @Test
    void appendsRangesLikeByteArrayOutputStream() {
        for (int round = 0; round < 5_000; round++) {
            ByteWriter writer = new ByteWriter(random.nextInt(20));
            ByteArrayOutputStream expected = new ByteArrayOutputStream();
            for (int write = 0; write < 10; write++) {
                byte[] source = createBytes(random.nextInt(20));
                int offset = random.nextInt(source.length + 1);
                int length = random.nextInt(source.length - offset + 1);
                writer.writeRaw(source, offset, length);
                expected.write(source, offset, length);
            }

            assertThat(writer.toByteArray()).isEqualTo(expected.toByteArray());
        }
    }

    @Test
    void readsBigEndianIntegersAtEveryOffset() {
        byte[] bytes = createBytes(20);
        for (int byteCount = 0; byteCount <= Long.BYTES; byteCount++) {
            for (int offset = 0; offset + byteCount <= bytes.length; offset++) {
                assertThat(new ByteReader(bytes, offset, byteCount).readBigEndian(byteCount))
                        .isEqualTo(new BigInteger(1, bytes, offset, byteCount).longValue());
            }
        }
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
