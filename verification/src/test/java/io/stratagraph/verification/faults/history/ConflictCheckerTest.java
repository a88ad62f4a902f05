package io.stratagraph.verification.faults.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.faults.history.Operation.Kind;
import io.stratagraph.verification.faults.history.Operation.Outcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConflictCheckerTest {
    /** The refused transaction writes item a and reads item b from 2,000 to 2,010 ms. The other append takes 10 ms. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            a, x, 1995, OK,       true,  true
            b, x, 2005, OK,       true,  true
            a, x, 1900, OK,       false, false
            a, x, 2011, OK,       false, false
            x, b, 2000, OK,       false, false
            a, x,    0, UNKNOWN,  true,  true
            x, a, 1900, OK,       false, true
            x, a,  900, OK,       false, false
            a, x, 1900, CONFLICT, false, true
            a, x,  900, CONFLICT, false, false
            """)
    void acceptsOnlyConflictsThatAnotherAppendExplains(
            String writtenItem,
            String readItem,
            long startMillis,
            Outcome outcome,
            boolean explainsChange,
            boolean explainsLock) {
        Operation other = createAppend(1, writtenItem, readItem, startMillis, outcome, "");

        assertThat(isExplained(ConflictChecker.CHANGED_MESSAGE, other)).isEqualTo(explainsChange);
        assertThat(isExplained(ConflictChecker.LOCKED_MESSAGE, other)).isEqualTo(explainsLock);
    }

    private static boolean isExplained(String error, Operation other) {
        Operation conflict = createAppend(2, "a", "b", 2000, Outcome.CONFLICT, error);
        return ConflictChecker.findViolations(List.of(conflict), List.of(other, conflict))
                .isEmpty();
    }

    private static Operation createAppend(
            long id, String writtenItem, String readItem, long startMillis, Outcome outcome, String error) {
        Duration start = Duration.ofMillis(startMillis);
        return new Operation(
                id,
                Kind.APPEND,
                "front1",
                Operation.Transport.TRANSACTION,
                List.of(writtenItem),
                List.of(readItem),
                "",
                start.toNanos(),
                start.plusMillis(10).toNanos(),
                outcome,
                error,
                List.of());
    }
}
