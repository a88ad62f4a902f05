package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.transaction.WriteOptions;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A write moves an address to a spelling that the claims of a building unique index have already passed. */
class RespelledValueTest {
    private static final int VERTEX_COUNT = 2500;
    private static final long LAST_ID = VERTEX_COUNT - 1;
    private static final String ADDRESS = "1.0.0.1";
    private static final SchemaSpec.Index INDEX = Front.createIndex(KEY, IndexType.IP, true);

    private final IndexCluster cluster = new IndexCluster(1, 3, 1);
    private final Front front = cluster.addFront(false);
    private final Front builder = cluster.addFront(false);

    @Test
    void newIndexClaimsTheAddress() {
        addAddresses();
        CompletableFuture<Void> write = respellAfterFirstBatch();

        assertThat(builder.applySchema(INDEX)).isEmpty();

        assertThat(write).isCompleted();
        assertAddressClaimed();
    }

    @Test
    void newIndexFindsADuplicateOfTheAddress() {
        addAddresses();
        front.set(1, ADDRESS);
        respellAfterFirstBatch();

        assertThat(builder.applySchema(INDEX)).singleElement().asString().startsWith("CONSTRAINT_VIOLATION");
    }

    @Test
    void rebuildSharesTheAddressWithItsStoredDuplicate() {
        builder.installLiteralSchema(INDEX);
        addAddresses();
        front.write(WriteOptions.DEFAULT.withDuplicates(WriteOptions.Duplicates.KEEP), transaction -> {
            transaction.setProperty(ElementId.of(1), KEY, Front.toProperties("0::ffff:" + ADDRESS));
        });
        CompletableFuture<Void> write = respellAfterFirstBatch();

        builder.run(builder.view::getTimestamp);
        builder.startUpgrader();
        cluster.simulation.runUntil(builder::isUpgraded);

        assertThat(write).isCompleted();
        assertAddressClaimed();
    }

    private void addAddresses() {
        front.addVertices(
                VERTEX_COUNT, id -> id == LAST_ID ? "::ffff:" + ADDRESS : "10.0." + id / 256 + "." + id % 256);
    }

    /** Holds the searches of the builder from its first commit until the write has ended. */
    private CompletableFuture<Void> respellAfterFirstBatch() {
        CompletableFuture<Void> trigger = new CompletableFuture<>();
        IndexCluster.HeldMessages searches = cluster.hold(IndexMethods.SEARCH, message -> {
            if (message.getSource().equals(builder.node) && builder.getCommitCount() > 0) {
                trigger.complete(null);
                return true;
            }
            return false;
        });
        return trigger.thenCompose(_ -> front.startSet(LAST_ID, ADDRESS)).whenComplete((_, _) -> searches.release());
    }

    private void assertAddressClaimed() {
        assertThat(front.find(ADDRESS)).containsExactly(LAST_ID);
        assertThatThrownBy(() -> front.set(0, ADDRESS)).hasMessageStartingWith("CONSTRAINT_VIOLATION");
    }
}
