package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedTextTest {
    private static ByteBuf encodeString(byte[] text) {
        return Unpooled.buffer()
                .writeByte(DataType.STRING.getCode())
                .writeByte(0)
                .writeInt(text.length)
                .writeBytes(text);
    }

    private static ByteBuf encodeCharacter(byte[] text) {
        return Unpooled.buffer().writeByte(DataType.CHAR.getCode()).writeByte(0).writeBytes(text);
    }

    private static ByteBuf encodeJson(byte[] text) {
        return Unpooled.wrappedBuffer(
                "{\"text\": \"".getBytes(StandardCharsets.UTF_8), text, "\"}".getBytes(StandardCharsets.UTF_8));
    }

    private static Object decodeBinary(ByteBuf value) throws IOException {
        return new GraphBinaryDecoder(value, GraphBinaryDecoder.REQUEST_TYPES).readQualifiedValue();
    }

    private static Object readTemplateGap(ByteBuf value) {
        return new LiteralReader(value).tryReadLiteral(new Literal.Binary(DataType.STRING), Short.BYTES);
    }

    /** Latin-1, a continuation byte, a cut sequence, two overlong ones, a pair of encoded surrogates, and a code point above U+10FFFF. */
    @ParameterizedTest
    @ValueSource(strings = {"fc6c", "80", "e282", "c0af", "e080af", "eda0bdedb880", "f4908080"})
    void refusesMalformedUtf8InEveryFormat(String hex) {
        byte[] text = HexFormat.of().parseHex(hex);

        assertThatThrownBy(() -> decodeBinary(encodeString(text))).hasMessageContaining("not valid UTF-8");
        assertThatThrownBy(() -> decodeBinary(encodeCharacter(text).writeZero(Long.BYTES)))
                .hasMessageContaining("not valid UTF-8");
        assertThatThrownBy(() -> GraphSonFormat.decodeHttpArguments(encodeJson(text)))
                .hasMessageContaining("not valid UTF-8");
        assertThat(readTemplateGap(encodeString(text))).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "ü", "€", "\uFFFD"})
    void keepsWellFormedText(String expected) throws IOException {
        byte[] text = expected.getBytes(StandardCharsets.UTF_8);

        assertThat(decodeBinary(encodeString(text))).isEqualTo(expected);
        assertThat(decodeBinary(encodeCharacter(text))).isEqualTo(expected.charAt(0));
        assertThat(GraphSonFormat.decodeHttpArguments(encodeJson(text)).get("text"))
                .isEqualTo(expected);
        assertThat(readTemplateGap(encodeString(text))).isEqualTo(expected);
    }

    @Test
    void refusesACharacterThatNeedsASurrogatePair() {
        assertThatThrownBy(() -> decodeBinary(encodeCharacter(HexFormat.of().parseHex("f09f9880"))))
                .hasMessageContaining("above U+FFFF");
    }

    @Test
    void refusesJsonInUtf16() {
        assertThatThrownBy(() ->
                        GraphSonFormat.decodeHttpArguments(Unpooled.copiedBuffer("{}", StandardCharsets.UTF_16LE)))
                .hasMessageContaining("not valid UTF-8");
    }
}
