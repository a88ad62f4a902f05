package io.stratagraph.front.admin.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.SchemaChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DropGuardTest {
    private static final SchemaSpec PLAIN = createSpec(IndexType.STRING, false);
    private static final SchemaSpec UNIQUE = createSpec(IndexType.STRING, true);
    private static final SchemaSpec TEXT = createSpec(IndexType.TEXT, false);

    @Test
    void removingUniquenessNeedsConsentAndAddingItDoesNot() {
        assertThat(listLostEntries(UNIQUE, PLAIN, false)).containsExactly("unique string index account.email");
        assertThat(listLostEntries(UNIQUE, PLAIN, true)).hasSize(1);
        assertThat(listLostEntries(PLAIN, UNIQUE, true)).isEmpty();
    }

    /** A restore gets the same refusal, and has neither a schema file nor {@code --keep-existing}. */
    @Test
    void refusalAppliesToEveryCommandThatReplacesTheSchema() {
        assertThat(DropGuard.createRefusal(List.of("text index account.email"), false))
                .hasMessageContainingAll("repeat the command with --allow-drop", "To keep them in `schema apply`");
    }

    @Test
    void changingTypeNeedsConsentOnlyWithKeepExisting() {
        assertThat(listLostEntries(TEXT, PLAIN, false)).isEmpty();
        assertThat(listLostEntries(TEXT, PLAIN, true)).containsExactly("text index account.email");
    }

    @Test
    void continuingAnInterruptedReplacementNeedsNoFurtherConsent() {
        Schema building = UNIQUE.applyTo(Schema.EMPTY);
        Schema interrupted = PLAIN.applyTo(
                building.withIndexes(List.of(building.indexes().getFirst().withReadyTimestamp(1))));

        assertThat(interrupted.indexes()).hasSize(2);
        assertThat(DropGuard.listLostEntries(interrupted, PLAIN, false)).isEmpty();
        assertThat(DropGuard.listLostEntries(interrupted, TEXT, false)).hasSize(1);
    }

    @Test
    void replacingEdgeOrderNeedsConsent() {
        SchemaSpec byTime = new SchemaSpec(List.of(), List.of(new EdgeOrder("paid", "time")));
        SchemaSpec byAmount = new SchemaSpec(List.of(), List.of(new EdgeOrder("paid", "amount")));

        assertThat(listLostEntries(byTime, byAmount, true)).containsExactly("edge order paid.time");
    }

    @ParameterizedTest
    @CsvSource({
        "created_at, 100, false",
        "created_at, 101, false",
        "created_at, 99, true",
        "disputed_at, 100, true",
        "disputed_at, 999, true"
    })
    void shorteningOrMovingExpiryRuleNeedsConsent(String property, long afterSeconds, boolean needsConsent) {
        for (boolean keepExisting : List.of(false, true)) {
            assertThat(listLostEntries(
                            createExpirySpec("created_at", 100),
                            createExpirySpec(property, afterSeconds),
                            keepExisting))
                    .isEqualTo(needsConsent ? List.of("edge expiry paid.created_at after 100s") : List.of());
        }
    }

    @Test
    void reportsReplacedIndexAsDropped() {
        Schema before = UNIQUE.applyTo(Schema.EMPTY);

        assertThat(SchemaChange.between(before, PLAIN.applyTo(before), true))
                .isEqualTo(new SchemaChange(
                        List.of("string index account.email"), List.of("unique string index account.email"), true));
    }

    private static List<String> listLostEntries(SchemaSpec existing, SchemaSpec target, boolean keepExisting) {
        return DropGuard.listLostEntries(existing.applyTo(Schema.EMPTY), target, keepExisting);
    }

    private static SchemaSpec createSpec(IndexType type, boolean unique) {
        return new SchemaSpec(List.of(new SchemaSpec.Index("account", "email", type, unique)), List.of());
    }

    private static SchemaSpec createExpirySpec(String property, long afterSeconds) {
        return new SchemaSpec(
                List.of(), List.of(), List.of(new ExpiryRule(ElementType.EDGE, "paid", property, afterSeconds)));
    }
}
