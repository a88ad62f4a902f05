package io.stratagraph.protocol.admin;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import io.stratagraph.model.schema.SchemaSpec;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The JSON conventions of the operator protocol, of command output, of backup manifests and of {@code cluster.json}. */
public final class Json {
    public static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addMixIn(SchemaSpec.class, SchemaSpecMixIn.class)
            .addMixIn(SchemaSpec.Index.class, IndexJson.MixIn.class);

    /** The server bounds a response, whose map keys and numbers can be as long as any stored value. */
    private static final JsonFactory RESPONSE_FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record VersionedFile(int formatVersion) {}

    /** Release 0.3.0 refuses a request or a manifest with an unknown field. */
    private interface SchemaSpecMixIn {
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        @SuppressWarnings("UnusedMethod") // Jackson reads its annotation.
        long feedRetentionSeconds();
    }

    private Json() {}

    /** Returns the {@code format_version} of a file whose other fields depend on it, or 0 if it has none. */
    public static int readFormatVersion(byte[] json) throws IOException {
        VersionedFile content = MAPPER.readValue(json, VersionedFile.class);
        return content == null ? 0 : content.formatVersion();
    }

    public static byte[] toBytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ignores unknown fields. Each number in a {@link JsonNode} is written back with the same digits and sign. */
    public static <T> T readResponse(byte[] json, Class<T> type) throws IOException {
        try (JsonParser parser = new JsonParserDelegate(RESPONSE_FACTORY.createParser(json)) {
            // A double rounds long fractions, and a decimal has no negative zero.
            @Override
            public NumberTypeFP getNumberTypeFP() throws IOException {
                String text = getText();
                return Double.valueOf(text).toString().equals(text) ? NumberTypeFP.DOUBLE64 : NumberTypeFP.BIG_DECIMAL;
            }
        }) {
            return MAPPER.reader()
                    .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                    .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .readValue(parser, type);
        }
    }
}
