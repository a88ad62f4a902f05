package io.stratagraph.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class VarLongTest {
    @Property(seed = "1", tries = 500)
    void readsWhatWasWrittenWhateverFollows(
            @ForAll long bits, @ForAll @IntRange(max = 63) int shift, @ForAll @Size(max = 10) byte[] suffix) {
        long value = bits >>> shift;
        ByteWriter writer = new ByteWriter(0);
        writer.writeVarLong(value);
        int length = writer.getSize();
        writer.writeRaw(suffix);
        byte[] bytes = writer.toByteArray();
        ByteReader reader = new ByteReader(bytes);

        assertThat(reader.readVarLong()).isEqualTo(value);
        assertThat(reader.getPosition()).isEqualTo(length);
        assertThatThrownBy(() -> new ByteReader(bytes, 0, length - 1).readVarLong())
                .isInstanceOf(MalformedDataException.class);
    }
}
