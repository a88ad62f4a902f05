package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GraphSonDecoderTest {

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            tinker:graph  | {"vertices":1}
            g:BulkSet     | ["a",{"@type":"g:Int64","@value":10000000}]
            g:Traverser   | {"bulk":{"@type":"g:Int64","@value":5},"value":1}
            g:Tree        | []
            g:Long        | 5
            g:DateTime    | "2024-01-01T00:00:00Z"
            g:Int32       | 5.7
            g:Int64       | 19.99
            g:Int64       | 9223372036854775808
            gx:Byte       | 200
            gx:BigInteger | 1e9000
            g:Float       | 1e60
            g:Float       | 1e-60
            g:Double      | 1e999
            g:Date        | 1.5
            g:UUID        | "123456789-123-1234-1234-123456789abc"
            gx:Char       | "ab"
            gx:ByteBuffer | "user121"
            gx:ByteBuffer | "user120"
            gx:ByteBuffer | "user121="
            g:Map         | ["key"]
            g:List        | 1
            g:Vertex      | 1
            g:Bytecode    | {"step":[["V"]],"sources":[["with","idempotencyKey","k"]]}
            """)
    void refusesAValueAndNamesItsType(String type, String content) {
        assertThatThrownBy(() -> decodeValue(formatTypedValue(type, content)))
                .isInstanceOf(MalformedRequestException.class)
                .hasMessageContaining(type);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            g:Int64       | "9007199254740993" | Long 9007199254740993
            g:Int32       | 19.0               | Integer 19
            gx:ByteBuffer | "user120="         | HeapByteBuffer java.nio.HeapByteBuffer[pos=0 lim=5 cap=5]
            gx:BigInteger | 1e+21              | BigInteger 1000000000000000000000
            gx:BigDecimal | "1.50"             | BigDecimal 1.50
            g:Float       | 0.1                | Float 0.1
            g:Float       | "-Infinity"        | Float -Infinity
            g:Double      | "NaN"              | Double NaN
            g:Double      | -0.0               | Double -0.0
            g:Double      | 5                  | Double 5.0
            """)
    void decodesTheNumberSpellingsOfDrivers(String type, String content, String expected) {
        Object value = decodeValue(formatTypedValue(type, content));

        assertThat(value.getClass().getSimpleName() + " " + value).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"a\":1},\"idempotencyKey\":\"k\"}", "{\"a\":1}{}", "{\"a\":1,\"a\":2}", "{\"a\":1e999}"})
    void refusesABodyOfWhichAPartWouldBeLost(String body) {
        assertThatThrownBy(() -> GraphSonFormat.decodeHttpArguments(encodeText(body)))
                .isInstanceOf(MalformedRequestException.class);
    }

    @Test
    void refusesADayThatItsMonthLacks() {
        assertThatThrownBy(() -> decodeValue(formatTypedValue("g:Date", "\"2024-02-31\"")))
                .hasMessageContaining("ISO 8601");
    }

    @Test
    void retainsNoMemberNameAcrossRequests() {
        Supplier<Object> decodeName = () ->
                ((Map<?, ?>) decodeValue("{\"name\":1}")).keySet().iterator().next();

        assertThat(decodeName.get()).isEqualTo("name").isNotSameAs(decodeName.get());
    }

    @Test
    void decodesAnIntegerExactlyIfItsTypeHoldsIt() {
        Map<Integer, String> typesByWidth = Map.of(8, "gx:Byte", 16, "gx:Int16", 32, "g:Int32", 64, "g:Int64");
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            int width = 8 << random.nextInt(4);
            BigInteger number = new BigInteger(width + 1, random).subtract(BigInteger.ONE.shiftLeft(width));
            String json = formatTypedValue(typesByWidth.get(width), number.toString());
            if (number.bitLength() < width) {
                assertThat(decodeValue(json)).hasToString(number.toString());
            } else {
                assertThatThrownBy(() -> decodeValue(json), json).isInstanceOf(MalformedRequestException.class);
            }
        }
    }

    private static String formatTypedValue(String type, String content) {
        return "{\"@type\":\"%s\",\"@value\":%s}".formatted(type, content);
    }

    private static Object decodeValue(String json) {
        return GraphSonFormat.TYPED
                .decodeRequest(encodeText(
                        "{\"requestId\":\"12345678-1234-1234-1234-123456789abc\",\"op\":\"eval\",\"args\":{\"x\":%s}}"
                                .formatted(json)))
                .arguments()
                .get("x");
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.copiedBuffer(text, StandardCharsets.UTF_8);
    }
}
