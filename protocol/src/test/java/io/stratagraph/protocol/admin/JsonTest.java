package io.stratagraph.protocol.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class JsonTest {
    private record Response(JsonNode data) {}

    @Test
    void keepsEveryDigitAndTheSignOfZero() throws IOException {
        String json = "[1.2345678901234567890123,1.10,1E+400,-0.0,20.0,1.0E300,12345678901234567890123,{\"a\":0.1}]";
        byte[] body = "{\"newer_field\":1,\"data\":%s}".formatted(json).getBytes(StandardCharsets.UTF_8);
        assertThat(Json.readResponse(body, Response.class).data()).hasToString(json);
    }
}
