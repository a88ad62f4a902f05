package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.tinkerpop.gremlin.util.MessageSerializer;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.ser.Serializers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SessionIdSearchTest {
    @ParameterizedTest
    @EnumSource(names = {"GRAPHBINARY_V1", "GRAPHSON_V3"})
    void findsAnIdOfEveryPermittedLength(Serializers format) throws IOException {
        MessageSerializer<?> serializer = format.simpleInstance();
        for (int length = 1; length <= 256; length++) {
            String id = "s".repeat(length);
            RequestMessage request = RequestMessage.build("eval")
                    .addArg("gremlin", "g.addV('session')")
                    .addArg("session", id)
                    .create();

            assertThat(SessionIdSearch.findSessionIds(
                            serializer.serializeRequestAsBinary(request, new UnpooledByteBufAllocator(false))))
                    .containsExactly(id);
        }
    }

    @Test
    void decodesAnEscapedOrNumericId() {
        assertThat(SessionIdSearch.findSessionIds(Unpooled.copiedBuffer(
                        "\"session\":\"zo\\u00eb\\/1\", \"session\": 42}", StandardCharsets.UTF_8)))
                .containsExactly("zoë/1", "42");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"gremlin\": ], \"session\" : \"12345678-1234-1234-1234-123456789abc\"",
                "{\"session\":{\"@type\":\"g:UUID\",\"@value\":\"12345678-1234-1234-1234-123456789abc\"}"
            })
    void findsTheIdInInvalidJson(String body) {
        assertThat(SessionIdSearch.findSessionIds(Unpooled.copiedBuffer(body, StandardCharsets.UTF_8)))
                .containsExactly("12345678-1234-1234-1234-123456789abc");
    }
}
