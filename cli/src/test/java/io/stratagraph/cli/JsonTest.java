package io.stratagraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void keepsEveryDigitAndTheSignOfZero() throws IOException {
        String json = "[1.2345678901234567890123,1.10,1E+400,-0.0,20.0,1.0E300,12345678901234567890123,{\"a\":0.1}]";
        assertThat(Json.readExactTree(json.getBytes(StandardCharsets.UTF_8))).hasToString(json);
    }
}
