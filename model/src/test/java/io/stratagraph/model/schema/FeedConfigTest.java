package io.stratagraph.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedConfigTest {
    private static final SchemaSpec WITHOUT_FEED = new SchemaSpec(List.of(), List.of());
    private static final SchemaSpec WITH_FEED = WITHOUT_FEED.withFeed(new FeedConfig(3600));

    @Test
    void keepsTheReleasedLayoutsWithoutAFeed() {
        assertThat(HexFormat.of().formatHex(Schema.CODEC.toBytes(new Schema(7, 2, List.of(), List.of()))))
                .isEqualTo("07020000");
        assertThat(HexFormat.of().formatHex(SchemaSpec.CODEC.toBytes(WITHOUT_FEED)))
                .isEqualTo("000000");
    }

    @Test
    void encodesAFeedBesideExpiryRules() {
        SchemaSpec spec =
                new SchemaSpec(List.of(), List.of(), List.of(new ExpiryRule(ElementType.EDGE, "paid", "at", 5)), 9);
        Schema schema = spec.applyTo(Schema.EMPTY);

        assertThat(SchemaSpec.CODEC.fromBytes(SchemaSpec.CODEC.toBytes(spec))).isEqualTo(spec);
        assertThat(Schema.CODEC.fromBytes(Schema.CODEC.toBytes(schema))).isEqualTo(schema);
    }

    @Test
    void staysUntilASpecificationOmitsIt() {
        Schema schema = WITH_FEED.applyTo(Schema.EMPTY);

        assertThat(WITH_FEED.applyTo(schema)).isSameAs(schema);
        assertThat(WITHOUT_FEED.addExisting(schema)).isEqualTo(WITH_FEED);
        assertThat(schema.withIndexes(List.of())
                        .withoutDroppingIndexes()
                        .withoutRebuilds()
                        .withDroppingIndexesOf(schema)
                        .feed())
                .isEqualTo(WITH_FEED.feed());
        assertThat(WITHOUT_FEED.applyTo(schema).feed()).isNull();
    }
}
