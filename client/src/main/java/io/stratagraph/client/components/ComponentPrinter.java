package io.stratagraph.client.components;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.stratagraph.client.snapshot.VertexNumbering;
import io.stratagraph.model.ElementId;
import io.stratagraph.protocol.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigInteger;
import java.util.Map;
import java.util.regex.Pattern;

/** Prints one record per member of each component. */
public record ComponentPrinter(Components components) {
    /** What a spreadsheet evaluates, full-width forms included, and the apostrophe, so that escaping is reversible. */
    private static final Pattern ESCAPED_PREFIX =
            Pattern.compile("[\\t\\r\\n']|\\s*[-=+@\\uFF1D\\uFF0B\\uFF0D\\uFF20]");

    private static final Pattern INTEGER = Pattern.compile("0|[1-9]\\d{0,18}");

    /** Prints CSV for people: text that a spreadsheet would evaluate gets an apostrophe before it. */
    public void printCsv(Writer output) throws IOException {
        VertexNumbering vertices = components.getVertices();
        CsvWriter csv = CsvWriter.builder()
                .lineDelimiter(LineDelimiter.LF)
                .quoteStrategy(new SeparatorQuoting())
                .build(output);
        csv.writeRecord("component", "id", "label");
        components.visitMembers((component, vertex) -> csv.writeRecord(
                formatId(component), formatId(vertices.getId(vertex)), escapeFormula(vertices.getLabel(vertex))));
        csv.flush();
    }

    /** Prints one object with the fields of the summary and an array of the members, whose values are exact. */
    public void printJson(Writer output) throws IOException {
        JsonNode totals = Json.MAPPER.valueToTree(components.getSummary());
        VertexNumbering vertices = components.getVertices();
        JsonGenerator json = Json.MAPPER.createGenerator(output).disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
        json.writeStartObject();
        for (Map.Entry<String, JsonNode> total : totals.properties()) {
            json.writeObjectField(total.getKey(), total.getValue());
        }
        json.writeArrayFieldStart("members");
        components.visitMembers((component, vertex) -> {
            try {
                json.writeObject(
                        new Member(component.toValue(), vertices.getId(vertex).toValue(), vertices.getLabel(vertex)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        json.writeEndArray();
        json.writeEndObject();
        json.writeRaw('\n');
        json.flush();
        output.flush();
    }

    /** The string '1' and the integer 1 are different ids, so the string gets an apostrophe if the graph has both. */
    private String formatId(ElementId id) {
        String text = id.toString();
        if (!id.isString()) {
            return text;
        }
        ElementId integerId = INTEGER.matcher(text).matches() ? ElementId.tryConvert(new BigInteger(text)) : null;
        return integerId != null && components.getVertices().containsId(integerId) ? "'" + text : escapeFormula(text);
    }

    private static String escapeFormula(String text) {
        boolean isFormula = !text.isEmpty()
                && !Character.isLetterOrDigit(text.charAt(0))
                && ESCAPED_PREFIX.matcher(text).lookingAt();
        return isFormula ? "'" + text : text;
    }

    private record Member(Object component, Object id, String label) {}

    /** In many locales a spreadsheet starts a new cell at a semicolon or a tab. */
    private static final class SeparatorQuoting implements QuoteStrategy {
        @Override
        public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
            return value.indexOf(';') >= 0 || value.indexOf('\t') >= 0;
        }
    }
}
