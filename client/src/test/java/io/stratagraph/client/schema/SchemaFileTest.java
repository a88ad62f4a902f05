package io.stratagraph.client.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.CommandException;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.admin.SchemaReport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaFileTest {
    @Test
    void parsesFileWithByteOrderMarkAndCrlf() {
        String yaml = """
                \uFEFFindexes:
                  - {label: account, property: email, type: string, unique: true}
                edge_order:    # comment
                  - {label: paid, property: created_at}
                """.replace("\n", "\r\n");

        assertThat(SchemaFile.parse(yaml, "schema.yaml"))
                .isEqualTo(new SchemaSpec(
                        List.of(new SchemaSpec.Index("account", "email", IndexType.STRING, true)),
                        List.of(new EdgeOrder("paid", "created_at"))));
    }

    @Test
    void showsOutgoingIndexesAsComments() {
        String text = SchemaFile.format(new SchemaReport(
                1,
                List.of(
                        new SchemaReport.Index(null, "account", "email", "string", null, null, false, "ready"),
                        new SchemaReport.Index(null, "account", "email", "string", null, null, true, "building"),
                        new SchemaReport.Index(null, "account", "phone", "string", null, null, true, "dropping")),
                List.of(),
                List.of(),
                null,
                List.of()));

        assertThat(text).contains("# building", "# dropping");
        assertThat(SchemaFile.parse(text, "schema.yaml").indexes())
                .containsExactly(new SchemaSpec.Index("account", "email", IndexType.STRING, true));
    }

    @Test
    void keepsCompositeAndEdgeIndexesInEveryFormat() throws IOException {
        SchemaSpec spec = SchemaFile.parse("""
                indexes:
                  - {label: paid, property: a, type: long}
                  - {element: edge, label: paid, property: a, type: long}
                  - {element: vertex, label: paid, properties: [a, "b, c"], types: [long, ip], unique: true}
                  - {element: edge, properties: [a, b], types: [string, datetime]}
                """, "schema.yaml");
        Schema schema = spec.applyTo(Schema.EMPTY);
        SchemaReport report = Json.readResponse(Json.toBytes(SchemaReport.of(schema, List.of())), SchemaReport.class);

        assertThat(schema.indexes())
                .extracting(IndexDefinition::getName)
                .containsExactly("paid.a", "edge paid.a", "paid.(a, b, c)", "edge *.(a, b)");
        assertThat(SchemaFile.parse(SchemaFile.format(report), "schema.yaml")).isEqualTo(spec);
        assertThat(Json.MAPPER.readValue(Json.toBytes(spec), SchemaSpec.class)).isEqualTo(spec);
        assertThat(SchemaSpec.CODEC.fromBytes(SchemaSpec.CODEC.toBytes(spec))).isEqualTo(spec);
        assertThat(Schema.CODEC.fromBytes(Schema.CODEC.toBytes(schema))).isEqualTo(schema);
    }

    @Test
    void writesAnIndexOnOnePropertyOfVerticesAsThePreviousReleaseDid() {
        assertThat(Json.toBytes(new SchemaSpec.Index("a", "b", IndexType.IP, true)))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("{\"label\":\"a\",\"property\":\"b\",\"type\":\"IP\",\"unique\":true}");
    }

    @Test
    void readsAndShowsTheChangeFeed() {
        SchemaSpec spec = SchemaFile.parse("change_feed: {retention: 90m}", "schema.yaml");
        String shown = SchemaFile.format(SchemaReport.of(spec.applyTo(Schema.EMPTY), List.of()));

        assertThat(spec.feed()).isEqualTo(new FeedConfig(5400));
        assertThat(SchemaFile.parse(shown, "schema.yaml")).isEqualTo(spec);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "true",
                "{}",
                "{retention: 0s}",
                "{retention: 24}",
                "{retention: 1h, size: 2}",
                "{retention: 99999d}"
            })
    void refusesAMalformedChangeFeed(String value) {
        assertThatThrownBy(() -> SchemaFile.parse("change_feed: " + value, "schema.yaml"))
                .hasMessageContainingAll("schema.yaml", "retention");
    }

    @Test
    void sendsTheChangeFeedOnlyIfItIsOn() throws IOException {
        SchemaSpec spec = SchemaFile.parse("change_feed: {retention: 1h}", "schema.yaml");

        assertThat(Json.MAPPER.readValue(Json.toBytes(spec), SchemaSpec.class)).isEqualTo(spec);
        assertThat(new String(Json.toBytes(spec.withFeed(null)), StandardCharsets.UTF_8))
                .doesNotContain("feed");
    }

    @Test
    void resolvesAliases() {
        String yaml = """
                indexes:
                  - {label: &account_label account, property: phone, type: &text string}
                  - {label: *account_label , property: email, type: *text , unique: true}
                edge_order:
                  - &payment_time {label: paid, property: &time created_at}
                expiry:
                  - {<<: *payment_time , element: edge, after: &period 1m}
                  - {element: vertex, label: *account_label , property: *time , after: *period }
                """;

        assertThat(SchemaFile.parse(yaml, "schema.yaml"))
                .isEqualTo(new SchemaSpec(
                        List.of(
                                new SchemaSpec.Index("account", "phone", IndexType.STRING, false),
                                new SchemaSpec.Index("account", "email", IndexType.STRING, true)),
                        List.of(new EdgeOrder("paid", "created_at")),
                        List.of(
                                new ExpiryRule(ElementType.EDGE, "paid", "created_at", 60),
                                new ExpiryRule(ElementType.VERTEX, "account", "created_at", 60))));
    }

    @Test
    void mergesOnlyTheAnchoredMappingAndPrefersExplicitKeys() {
        String yaml = """
                indexes:
                  - property: email
                    <<: &unique_string {type: string, unique: true}
                    label: account
                  - property: phone
                    <<: *unique_string
                """;
        assertThat(SchemaFile.parse(yaml, "schema.yaml").indexes())
                .containsExactly(
                        new SchemaSpec.Index("account", "email", IndexType.STRING, true),
                        new SchemaSpec.Index("", "phone", IndexType.STRING, true));

        String override = "  - {type: ip, <<: *unique_string , unique: no, label: 2026-01-01, property: address}";
        assertThat(SchemaFile.parse(yaml + override, "schema.yaml").indexes())
                .endsWith(new SchemaSpec.Index("2026-01-01", "address", IndexType.IP, false));
    }

    @Test
    void acceptsAMergeInEveryIndex() {
        StringBuilder yaml = new StringBuilder("indexes:\n  - {<<: &defaults {type: long}, property: first}\n");
        for (int number = 1; number < SchemaSpec.MAX_INDEX_COUNT; number++) {
            yaml.append("  - {<<: *defaults , property: key%d}\n".formatted(number));
        }

        assertThat(SchemaFile.parse(yaml.toString(), "schema.yaml").indexes()).hasSize(SchemaSpec.MAX_INDEX_COUNT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<<",
                "card",
                "no",
                "007",
                "a: {b}, #c",
                "quote\"\\",
                "line\nbreak",
                "straße",
                "a\uFFFE\u0085\u2028\u007F\uDB40\uDC01"
            })
    void readsWhatShowPrints(String name) {
        SchemaReport report = new SchemaReport(
                1,
                List.of(
                        new SchemaReport.Index(null, name, name, "ip", null, null, false, "building"),
                        new SchemaReport.Index(null, "", name, "long", null, null, true, "ready")),
                List.of(new EdgeOrder(name, name)),
                List.of(
                        new SchemaReport.Expiry("edge", name, name, "90d"),
                        new SchemaReport.Expiry("vertex", name, name, "61m")),
                null,
                List.of(name, "a\nindexes: []\u2028b: c\u0085d: \uFFFF"));

        assertThat(SchemaFile.parse(SchemaFile.format(report), "schema.yaml"))
                .isEqualTo(new SchemaSpec(
                        List.of(
                                new SchemaSpec.Index(name, name, IndexType.IP, false),
                                new SchemaSpec.Index("", name, IndexType.LONG, true)),
                        report.edgeOrder(),
                        List.of(
                                new ExpiryRule(ElementType.EDGE, name, name, 90 * 86_400),
                                new ExpiryRule(ElementType.VERTEX, name, name, 61 * 60))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ""                                                      | the file is empty
            index: []                                               | unknown key 'index'
            indexes: {label: a}                                     | must be a list
            indexes: [a]                                            | entry 1 of 'indexes' must be a mapping
            indexes: [{label: a, type: long}]                       | lacks 'property'
            indexes: [{label: a, property: b, type: int}]           | type='int'; expected one of [string, long
            indexes: [{label: a, property: b, type: ip, uniqe: on}] | unknown key 'uniqe'
            indexes: [{label: a, property: b, type: ip, unique: 1}] | expected true or false
            indexes: [{label: 007, property: b, type: ip}]          | in quotes
            indexes: [{label: a                                     | schema.yaml:1: invalid YAML
            indexes: [{label: *absent , property: b, type: ip}]     | alias
            {indexes: [], indexes: []}                              | duplicate key indexes
            indexes: &cycle [{label: *cycle , property: b, type: ip}] | expected a name
            indexes: [&cycle {<<: *cycle , type: ip}]               | lacks 'property'
            indexes: [{label: !!int a, property: b, type: ip}]      | invalid YAML
            indexes: [{properties: [a, b], types: [long]}]          | propertyCount=2 and typeCount=1
            indexes: [{properties: [a, b], type: long}]             | either 'property' and 'type', or the lists
            indexes: [{properties: [a, b]}]                         | lacks 'types'
            indexes: [{properties: a, types: long}]                 | expected a list of names
            indexes: [{properties: [], types: []}]                  | expected a list of names
            indexes: [{properties: [a, 1], types: [long, long]}]    | in quotes
            indexes: [{properties: [a, a], types: [long, long]}]    | index=*.(a, a) names a property twice
            indexes: [{properties: [a, b], types: [long, text]}]    | type=text
            indexes: [{properties: [a, b, c, d, e, f, g, h, i], types: [ip]}] | propertyCount=9; expected 1 to 8
            indexes: [{element: edge, property: a, type: text}]     | type=text
            indexes: [{element: edge, property: a, type: ip, unique: true}] | supply their ids
            indexes: [{element: edges, property: a, type: ip}]      | expected vertex or edge
            indexes: [{property: a, type: ip}, {properties: [a], types: [long]}] | two indexes
            edge_order: [{label: a, property: b}, {label: a, property: c}] | two edge orders
            indexes: [{label: , property: b, type: ip}]             | expected a name
            indexes: [{property: "a\\ud83d", type: ip}]             | unpaired UTF-16 surrogate
            expiry: [{element: node, label: a, property: b, after: 1d}] | expected vertex or edge
            expiry: [{element: edge, label: a, property: b, after: 90}] | after='90'; expected a whole number and the unit
            expiry: [{element: edge, label: a, property: b, after: -1d}] | after='-1d'
            expiry: [{element: edge, label: a, property: b, after: 3M}] | after='3M'
            expiry: [{element: edge, label: a, property: b, after: 999999999999d}] | outside 0s..365000d
            expiry: [{element: edge, property: b, after: 1d}]       | lacks 'label'
            expiry: [{element: edge, label: a, property: b, after: 1d}, {element: edge, label: a, property: c, after: 2d}] | two expiry rules
            """)
    void namesMistake(String yaml, String expectedMessage) {
        assertThatThrownBy(() -> SchemaFile.parse(yaml, "schema.yaml"))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining(expectedMessage);
    }
}
