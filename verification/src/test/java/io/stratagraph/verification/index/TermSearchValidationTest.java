package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.transaction.GraphTransaction;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which concurrent writes fail the commit of a write that ran {@code call('search')}. */
class TermSearchValidationTest {
    private final Front front = new IndexCluster(1, 3, 1).addFront(false);
    private long nextMarkerId = 1000;

    @ParameterizedTest
    @CsvSource({
        "cidr, 192.0.2.0/24, ::ffff:192.0.2.255, 192.0.3.0",
        "cidr, 2001:db8::/32, 2001:DB8::, 32.1.13.184",
        "words, red fox, The FOX is red, red foxes",
        "words, 上海, 中国上海市, 海上",
        "prefix, haupt, Hauptstraße 5, Oberhaupt",
        "fuzzy, paypal, pyapal inc, payment"
    })
    void conflictsOnlyWithAValueThatMatches(String mode, String operand, String match, String mismatch) {
        front.applySchema(Front.createIndex(KEY, mode.equals("cidr") ? IndexType.IP : IndexType.TEXT, false));
        Map<String, String> search = Map.of("label", Front.LABEL, "property", KEY, mode, operand);

        assertThat(tryCommitBeside(search, addVertex(1, mismatch))).isTrue();
        assertThat(tryCommitBeside(search, setValues(1, "10.0.0.1", mismatch))).isTrue();
        assertThat(tryCommitBeside(search, setValues(1, mismatch, match))).isFalse();
        assertThat(tryCommitBeside(search, setValues(1, mismatch))).isFalse();
        assertThat(tryCommitBeside(search, addVertex(2, match))).isFalse();
        assertThat(tryCommitBeside(search, addVertex(3, mismatch))).isTrue();
    }

    private boolean tryCommitBeside(Map<String, String> search, Consumer<GraphTransaction> concurrentWrite) {
        GraphTransaction transaction = front.beginTransaction();
        front.run(() -> Front.search(transaction, reader -> reader.planTermSearch(search), Integer.MAX_VALUE));
        transaction.addVertex(new VertexRecord(ElementId.of(nextMarkerId++), "marker", Map.of()), false);
        front.write(concurrentWrite);
        return front.tryCommit(transaction);
    }

    private static Consumer<GraphTransaction> addVertex(long id, String value) {
        return transaction -> transaction.addVertex(
                new VertexRecord(ElementId.of(id), Front.LABEL, Map.of(KEY, Front.toProperties(value))), false);
    }

    private static Consumer<GraphTransaction> setValues(long id, Object... values) {
        return transaction -> transaction.setProperty(ElementId.of(id), KEY, Front.toProperties(values));
    }
}
