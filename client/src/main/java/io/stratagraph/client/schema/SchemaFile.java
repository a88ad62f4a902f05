package io.stratagraph.client.schema;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.SchemaReport;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/** Reads and writes the YAML form of a schema. Every mistake is refused with its location; none is ignored. */
public final class SchemaFile {
    private static final String INDEXES = "indexes";
    private static final String EDGE_ORDER = "edge_order";
    private static final String EXPIRY = "expiry";
    private static final String ELEMENT = "element";
    private static final String AFTER = "after";
    private static final String LABEL = "label";
    private static final String PROPERTY = "property";
    private static final String TYPE = "type";
    private static final String UNIQUE = "unique";

    /** The names that YAML reads as strings without quotes. */
    private static final Pattern PLAIN_NAME =
            Pattern.compile("(?!(?i:true|false|null|yes|no|on|off|y|n)$)[A-Za-z_][A-Za-z0-9_]*");

    /** The characters that would end a YAML comment, or that YAML refuses. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

    private SchemaFile() {}

    public static SchemaSpec read(Path file) {
        try {
            return parse(Files.readString(file), file.toString());
        } catch (NoSuchFileException e) {
            throw new CommandException("The schema file " + file + " does not exist", e);
        } catch (CharacterCodingException e) {
            throw new CommandException("The schema file " + file + " is not UTF-8", e);
        } catch (IOException e) {
            throw new CommandException("Cannot read the schema file " + file + ": " + e.getMessage(), e);
        }
    }

    /** Parses {@code yaml}; error messages start with {@code sourceName}. */
    public static SchemaSpec parse(String yaml, String sourceName) {
        // The default factory returns the name of an alias instead of its value.
        ObjectMapper mapper = new YAMLMapper(new YAMLAnchorReplayingFactory())
                .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
        try {
            JsonNode root = mapper.readTree(yaml);
            if (root.isMissingNode() || root.isNull()) {
                throw StratagraphException.invalidRequest(
                        "the file is empty; to drop all indexes, write 'indexes: []'");
            }
            checkKeys(root, "the top level", List.of(INDEXES, EDGE_ORDER, EXPIRY));
            return new SchemaSpec(
                    parseList(root, INDEXES, SchemaFile::parseIndex),
                    parseList(root, EDGE_ORDER, SchemaFile::parseEdgeOrder),
                    parseList(root, EXPIRY, SchemaFile::parseExpiryRule));
        } catch (JsonProcessingException e) {
            String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
            throw new CommandException("%s%s: invalid YAML: %s".formatted(sourceName, line, e.getOriginalMessage()), e);
        } catch (StratagraphException e) {
            throw new CommandException(sourceName + ": " + e.getDetail(), e);
        }
    }

    /** Returns a schema file that describes {@code schema}. */
    public static String format(SchemaReport schema) {
        StringBuilder text = new StringBuilder(INDEXES + (schema.indexes().isEmpty() ? ": []\n" : ":\n"));
        for (SchemaReport.Index index : schema.indexes()) {
            text.append("  %s- {%sproperty: %s, type: %s%s}%s\n"
                    .formatted(
                            isOutgoing(index, schema.indexes()) ? "# " : "",
                            index.label().isEmpty() ? "" : "label: " + quoteName(index.label()) + ", ",
                            quoteName(index.property()),
                            index.type(),
                            index.unique() ? ", unique: true" : "",
                            index.state().equals(SchemaReport.Index.READY) ? "" : "    # " + index.state()));
        }
        text.append(EDGE_ORDER).append(schema.edgeOrder().isEmpty() ? ": []\n" : ":\n");
        for (EdgeOrder order : schema.edgeOrder()) {
            text.append(
                    "  - {label: %s, property: %s}\n".formatted(quoteName(order.label()), quoteName(order.property())));
        }
        text.append(schema.expiry().isEmpty() ? "" : EXPIRY + ":\n");
        for (SchemaReport.Expiry rule : schema.expiry()) {
            text.append("  - {element: %s, label: %s, property: %s, after: %s}\n"
                    .formatted(rule.element(), quoteName(rule.label()), quoteName(rule.property()), rule.after()));
        }
        for (String notice : schema.notices()) {
            text.append("# ")
                    .append(UNPRINTABLE.matcher(notice).replaceAll("?"))
                    .append('\n');
        }
        return text.toString();
    }

    /** Returns whether {@code index} is being dropped or replaced, so that it is no part of the requested schema. */
    private static boolean isOutgoing(SchemaReport.Index index, List<SchemaReport.Index> indexes) {
        return index.state().equals(SchemaReport.Index.DROPPING)
                || (index.state().equals(SchemaReport.Index.READY)
                        && indexes.stream()
                                .anyMatch(other -> other.state().equals(SchemaReport.Index.BUILDING)
                                        && other.label().equals(index.label())
                                        && other.property().equals(index.property())));
    }

    private static String quoteName(String name) {
        return PLAIN_NAME.matcher(name).matches()
                ? name
                : UNPRINTABLE
                        .matcher(TextNode.valueOf(name).toString())
                        .replaceAll(match -> "\\\\U%08x".formatted(match.group().codePointAt(0)));
    }

    private static <T> List<T> parseList(JsonNode root, String key, BiFunction<JsonNode, String, T> entryParser) {
        JsonNode entries = root.path(key);
        if (!entries.isArray() && !entries.isMissingNode() && !entries.isNull()) {
            throw StratagraphException.invalidRequest(
                    "'%s' must be a list, with '- ' before each entry".formatted(key));
        }
        List<T> values = new ArrayList<>();
        for (JsonNode entry : entries) {
            values.add(entryParser.apply(entry, "entry %d of '%s'".formatted(values.size() + 1, key)));
        }
        return values;
    }

    private static SchemaSpec.Index parseIndex(JsonNode entry, String location) {
        checkKeys(entry, location, List.of(LABEL, PROPERTY, TYPE, UNIQUE));
        JsonNode unique = entry.path(UNIQUE);
        if (!unique.isMissingNode() && !unique.isBoolean()) {
            throw StratagraphException.invalidRequest(
                    "%s has unique=%s; expected true or false".formatted(location, unique));
        }
        return new SchemaSpec.Index(
                entry.has(LABEL) ? getName(entry, LABEL, location) : IndexDefinition.ANY_LABEL,
                getName(entry, PROPERTY, location),
                parseType(getName(entry, TYPE, location), location),
                unique.asBoolean());
    }

    private static EdgeOrder parseEdgeOrder(JsonNode entry, String location) {
        checkKeys(entry, location, List.of(LABEL, PROPERTY));
        return new EdgeOrder(getName(entry, LABEL, location), getName(entry, PROPERTY, location));
    }

    private static ExpiryRule parseExpiryRule(JsonNode entry, String location) {
        checkKeys(entry, location, List.of(ELEMENT, LABEL, PROPERTY, AFTER));
        String elementName = getName(entry, ELEMENT, location);
        ExpiryRule.Element element = Arrays.stream(ExpiryRule.Element.values())
                .filter(candidate -> candidate.getName().equals(elementName))
                .findFirst()
                .orElseThrow(() -> StratagraphException.invalidRequest(
                        "%s has element='%s'; expected vertex or edge".formatted(location, elementName)));
        String after = entry.path(AFTER).asText();
        long afterSeconds = ExpiryRule.parseSeconds(after)
                .orElseThrow(() -> StratagraphException.invalidRequest(
                        "%s has after='%s'; expected a whole number and the unit s, m, h or d, such as 90d"
                                .formatted(location, after)));
        return new ExpiryRule(
                element, getName(entry, LABEL, location), getName(entry, PROPERTY, location), afterSeconds);
    }

    private static IndexType parseType(String name, String location) {
        List<String> names =
                Arrays.stream(IndexType.values()).map(IndexType::getName).toList();
        if (!names.contains(name)) {
            throw StratagraphException.invalidRequest(
                    "%s has type='%s'; expected one of %s".formatted(location, name, names));
        }
        return IndexType.values()[names.indexOf(name)];
    }

    private static String getName(JsonNode entry, String key, String location) {
        JsonNode value = entry.path(key);
        if (value.isMissingNode()) {
            throw StratagraphException.invalidRequest("%s lacks '%s'".formatted(location, key));
        }
        if (!value.isTextual() || value.asText().isEmpty()) {
            throw StratagraphException.invalidRequest(
                    "%s has %s=%s; expected a name, in quotes if YAML reads it as another type"
                            .formatted(location, key, value));
        }
        return value.asText();
    }

    private static void checkKeys(JsonNode node, String location, List<String> allowedKeys) {
        if (!node.isObject()) {
            throw StratagraphException.invalidRequest(
                    "%s must be a mapping with the keys %s".formatted(location, allowedKeys));
        }
        node.fieldNames().forEachRemaining(key -> {
            if (!allowedKeys.contains(key)) {
                throw StratagraphException.invalidRequest(
                        "%s has the unknown key '%s'; expected %s".formatted(location, key, allowedKeys));
            }
        });
    }
}
