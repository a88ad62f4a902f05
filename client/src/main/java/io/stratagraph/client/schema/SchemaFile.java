package io.stratagraph.client.schema;

import com.fasterxml.jackson.databind.node.TextNode;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.DurationText;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexScope;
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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Tag;

/** Reads and writes the YAML form of a schema. Every mistake is refused with its location; none is ignored. */
public final class SchemaFile {
    private static final String INDEXES = "indexes";
    private static final String EDGE_ORDER = "edge_order";
    private static final String EXPIRY = "expiry";
    private static final String CHANGE_FEED = "change_feed";
    private static final String RETENTION = "retention";
    private static final String ELEMENT = "element";
    private static final String AFTER = "after";
    private static final String LABEL = "label";
    private static final String PROPERTY = "property";
    private static final String PROPERTIES = "properties";
    private static final String TYPE = "type";
    private static final String TYPES = "types";
    private static final String UNIQUE = "unique";

    /** The names that YAML reads as strings without quotes. */
    private static final Pattern PLAIN_NAME =
            Pattern.compile("(?!(?i:true|false|null|yes|no|on|off|y|n)$)[A-Za-z_][A-Za-z0-9_]*");

    /** The characters that would end a YAML comment, or that YAML refuses. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

    /** Allows several merges in each entry of the largest schema. */
    private static final int MAX_ALIAS_COUNT = 10_000;

    /** Reads a name that looks like a date as text. */
    private static final class SchemaConstructor extends SafeConstructor {
        SchemaConstructor(LoaderOptions options) {
            super(options);
            yamlConstructors.put(Tag.TIMESTAMP, new ConstructYamlStr());
        }
    }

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
        LoaderOptions options = new LoaderOptions();
        options.setAllowDuplicateKeys(false);
        options.setMaxAliasesForCollections(MAX_ALIAS_COUNT);
        try {
            Object document = new Yaml(new SchemaConstructor(options)).load(yaml);
            if (document == null) {
                throw StratagraphException.invalidRequest(
                        "the file is empty; to drop all indexes, write 'indexes: []'");
            }
            Map<?, ?> root = checkKeys(document, "the top level", List.of(INDEXES, EDGE_ORDER, EXPIRY, CHANGE_FEED));
            return new SchemaSpec(
                            parseList(root, INDEXES, SchemaFile::parseIndex),
                            parseList(root, EDGE_ORDER, SchemaFile::parseEdgeOrder),
                            parseList(root, EXPIRY, SchemaFile::parseExpiryRule))
                    .withFeed(parseFeed(root));
        } catch (MarkedYAMLException e) {
            String line =
                    e.getProblemMark() == null ? "" : ":" + (e.getProblemMark().getLine() + 1);
            throw new CommandException("%s%s: invalid YAML: %s".formatted(sourceName, line, e.getMessage()), e);
        } catch (YAMLException | IllegalArgumentException | ClassCastException e) {
            // SnakeYAML throws the latter two for a value that does not fit its tag.
            throw new CommandException("%s: invalid YAML: %s".formatted(sourceName, e.getMessage()), e);
        } catch (StratagraphException e) {
            throw new CommandException(sourceName + ": " + e.getDetail(), e);
        }
    }

    /** Returns a schema file that describes {@code schema}. */
    public static String format(SchemaReport schema) {
        StringBuilder text = new StringBuilder(INDEXES + (schema.indexes().isEmpty() ? ": []\n" : ":\n"));
        for (SchemaReport.Index index : schema.indexes()) {
            text.append("  %s- {%s%s%s%s}%s\n"
                    .formatted(
                            isOutgoing(index, schema.indexes()) ? "# " : "",
                            index.element() == null ? "" : "element: " + index.element() + ", ",
                            index.label().isEmpty() ? "" : "label: " + quoteName(index.label()) + ", ",
                            formatComponents(index),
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
        if (schema.changeFeed() != null) {
            text.append("%s: {%s: %s}\n"
                    .formatted(CHANGE_FEED, RETENTION, schema.changeFeed().retention()));
        }
        for (String notice : schema.notices()) {
            text.append("# ")
                    .append(UNPRINTABLE.matcher(notice).replaceAll("?"))
                    .append('\n');
        }
        return text.toString();
    }

    private static String formatComponents(SchemaReport.Index index) {
        return index.property() != null
                ? "property: %s, type: %s".formatted(quoteName(index.property()), index.type())
                : "properties: %s, types: %s"
                        .formatted(
                                Objects.requireNonNull(index.properties()).stream()
                                        .map(SchemaFile::quoteName)
                                        .toList(),
                                index.types());
    }

    /** Returns whether {@code index} is being dropped or replaced, so that it is no part of the requested schema. */
    private static boolean isOutgoing(SchemaReport.Index index, List<SchemaReport.Index> indexes) {
        return index.state().equals(SchemaReport.Index.DROPPING)
                || (index.state().equals(SchemaReport.Index.READY)
                        && indexes.stream()
                                .anyMatch(other -> other.state().equals(SchemaReport.Index.BUILDING)
                                        && other.hasSameScope(index)));
    }

    private static String quoteName(String name) {
        return PLAIN_NAME.matcher(name).matches()
                ? name
                : UNPRINTABLE
                        .matcher(TextNode.valueOf(name).toString())
                        .replaceAll(match -> "\\\\U%08x".formatted(match.group().codePointAt(0)));
    }

    private static <T> List<T> parseList(Map<?, ?> root, String key, BiFunction<Object, String, T> entryParser) {
        if (root.get(key) == null) {
            return List.of();
        }
        if (!(root.get(key) instanceof List<?> entries)) {
            throw StratagraphException.invalidRequest(
                    "'%s' must be a list, with '- ' before each entry".formatted(key));
        }
        List<T> values = new ArrayList<>();
        for (Object entry : entries) {
            values.add(entryParser.apply(entry, "entry %d of '%s'".formatted(values.size() + 1, key)));
        }
        return values;
    }

    private static SchemaSpec.Index parseIndex(Object node, String location) {
        Map<?, ?> entry = checkKeys(node, location, List.of(ELEMENT, LABEL, PROPERTY, TYPE, PROPERTIES, TYPES, UNIQUE));
        Object unique = entry.get(UNIQUE);
        if (entry.containsKey(UNIQUE) && !(unique instanceof Boolean)) {
            throw StratagraphException.invalidRequest(
                    "%s has unique=%s; expected true or false".formatted(location, describeValue(unique)));
        }
        boolean hasLists = entry.containsKey(PROPERTIES) || entry.containsKey(TYPES);
        if (hasLists && (entry.containsKey(PROPERTY) || entry.containsKey(TYPE))) {
            throw StratagraphException.invalidRequest(
                    "%s must have either 'property' and 'type', or the lists 'properties' and 'types'"
                            .formatted(location));
        }
        IndexScope scope = new IndexScope(
                entry.containsKey(ELEMENT) ? parseElement(entry, location) : ElementType.VERTEX,
                entry.containsKey(LABEL) ? getName(entry, LABEL, location) : IndexDefinition.ANY_LABEL,
                hasLists ? getNames(entry, PROPERTIES, location) : List.of(getName(entry, PROPERTY, location)));
        List<String> typeNames = hasLists ? getNames(entry, TYPES, location) : List.of(getName(entry, TYPE, location));
        return new SchemaSpec.Index(
                scope,
                typeNames.stream().map(name -> parseType(name, location)).toList(),
                unique instanceof Boolean isUnique && isUnique);
    }

    private static EdgeOrder parseEdgeOrder(Object node, String location) {
        Map<?, ?> entry = checkKeys(node, location, List.of(LABEL, PROPERTY));
        return new EdgeOrder(getName(entry, LABEL, location), getName(entry, PROPERTY, location));
    }

    private static ExpiryRule parseExpiryRule(Object node, String location) {
        Map<?, ?> entry = checkKeys(node, location, List.of(ELEMENT, LABEL, PROPERTY, AFTER));
        ElementType element = parseElement(entry, location);
        long afterSeconds = getSeconds(entry, AFTER, location);
        return new ExpiryRule(
                element, getName(entry, LABEL, location), getName(entry, PROPERTY, location), afterSeconds);
    }

    private static ElementType parseElement(Map<?, ?> entry, String location) {
        String elementName = getName(entry, ELEMENT, location);
        return Arrays.stream(ElementType.values())
                .filter(candidate -> candidate.getName().equals(elementName))
                .findFirst()
                .orElseThrow(() -> StratagraphException.invalidRequest(
                        "%s has element='%s'; expected vertex or edge".formatted(location, elementName)));
    }

    private static @Nullable FeedConfig parseFeed(Map<?, ?> root) {
        if (!root.containsKey(CHANGE_FEED)) {
            return null;
        }
        String location = "'%s'".formatted(CHANGE_FEED);
        return new FeedConfig(
                getSeconds(checkKeys(root.get(CHANGE_FEED), location, List.of(RETENTION)), RETENTION, location));
    }

    private static long getSeconds(Map<?, ?> entry, String key, String location) {
        String duration = entry.get(key) instanceof String text ? text : describeValue(entry.get(key));
        return DurationText.parseSeconds(duration)
                .orElseThrow(() -> StratagraphException.invalidRequest(
                        "%s has %s='%s'; expected a whole number and the unit s, m, h or d, such as 90d"
                                .formatted(location, key, duration)));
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

    private static String getName(Map<?, ?> entry, String key, String location) {
        return checkName(getRequiredValue(entry, key, location), key, location);
    }

    private static List<String> getNames(Map<?, ?> entry, String key, String location) {
        if (!(getRequiredValue(entry, key, location) instanceof List<?> names) || names.isEmpty()) {
            throw StratagraphException.invalidRequest("%s has %s=%s; expected a list of names, such as [a, b]"
                    .formatted(location, key, describeValue(entry.get(key))));
        }
        return names.stream().map(name -> checkName(name, key, location)).toList();
    }

    private static @Nullable Object getRequiredValue(Map<?, ?> entry, String key, String location) {
        if (!entry.containsKey(key)) {
            throw StratagraphException.invalidRequest("%s lacks '%s'".formatted(location, key));
        }
        return entry.get(key);
    }

    private static String checkName(@Nullable Object value, String key, String location) {
        if (!(value instanceof String name) || name.isEmpty()) {
            throw StratagraphException.invalidRequest(
                    "%s has %s=%s; expected a name, in quotes if YAML reads it as another type"
                            .formatted(location, key, describeValue(value)));
        }
        return name;
    }

    /** Omits the content of a collection, which aliases can make cyclic or exponentially long. */
    private static String describeValue(@Nullable Object value) {
        return switch (value) {
            case Map<?, ?> _ -> "{...}";
            case Collection<?> _ -> "[...]";
            case String text -> TextNode.valueOf(text).toString();
            case null, default -> String.valueOf(value);
        };
    }

    /** Returns {@code node} as a mapping. */
    private static Map<?, ?> checkKeys(@Nullable Object node, String location, List<String> allowedKeys) {
        if (!(node instanceof Map<?, ?> mapping)) {
            throw StratagraphException.invalidRequest(
                    "%s must be a mapping with the keys %s".formatted(location, allowedKeys));
        }
        for (Object key : mapping.keySet()) {
            String name = key instanceof String text ? text : describeValue(key);
            if (!allowedKeys.contains(name)) {
                throw StratagraphException.invalidRequest(
                        "%s has the unknown key '%s'; expected %s".formatted(location, name, allowedKeys));
            }
        }
        return mapping;
    }
}
