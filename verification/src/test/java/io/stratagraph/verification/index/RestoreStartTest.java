package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.load.RestoreOperations;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.protocol.backup.RestoreBatch;
import io.stratagraph.transaction.RestoreMarker;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A restore begins only in a cluster that is empty at that moment. */
class RestoreStartTest {
    private static final String DIGEST = "a".repeat(64);

    private final Front front = new IndexCluster(1, 2, 1).addFront(false);

    @Test
    void beginsRepeatedlyInAnEmptyCluster() {
        beginRestore();
        beginRestore();

        assertThat(readDigest()).isEqualTo(DIGEST);
    }

    @Test
    void refusesAClusterWithAVertex() {
        front.addVertices(1, id -> id);

        assertThatThrownBy(this::beginRestore).hasMessageContaining("no longer empty");
        assertThat(readDigest()).isEmpty();
    }

    private void beginRestore() {
        AdminOperation operation = RestoreOperations.create(front.transactions).stream()
                .filter(candidate -> candidate.name().equals(RestoreBatch.BEGIN_OPERATION))
                .findAny()
                .orElseThrow();
        long deadlineNanos = front.getLoop().getNanos() + Duration.ofSeconds(10).toNanos();
        front.run(() -> operation
                .handler()
                .apply(DIGEST.getBytes(StandardCharsets.UTF_8), front.transactions.createContext(deadlineNanos)));
    }

    private String readDigest() {
        return front.run(() -> front.startTransaction(transaction -> new RestoreMarker(transaction).readDigest()));
    }
}
