package io.stratagraph.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import java.io.IOException;

/** The JSON conventions of command output and of {@code cluster.json}. */
public final class Json {
    public static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private Json() {}

    /** Parses {@code json} so that each number is written back with the same digits and sign. */
    static JsonNode readExactTree(byte[] json) throws IOException {
        try (JsonParser parser = new JsonParserDelegate(MAPPER.createParser(json)) {
            // A double rounds long fractions, and a decimal has no negative zero.
            @Override
            public NumberTypeFP getNumberTypeFP() throws IOException {
                String text = getText();
                return Double.valueOf(text).toString().equals(text) ? NumberTypeFP.DOUBLE64 : NumberTypeFP.BIG_DECIMAL;
            }
        }) {
            return MAPPER.reader()
                    .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                    .readValue(parser, JsonNode.class);
        }
    }
}
