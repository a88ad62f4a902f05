package io.stratagraph.verification.faults.history;

import static io.stratagraph.verification.faults.history.Operation.Outcome.CONSTRAINT_VIOLATION;
import static io.stratagraph.verification.faults.history.Operation.Outcome.OK;
import static io.stratagraph.verification.faults.history.Operation.Outcome.RETRYABLE;
import static io.stratagraph.verification.faults.history.Operation.Outcome.UNEXPECTED;
import static io.stratagraph.verification.faults.history.Operation.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.faults.history.Operation.Kind;
import io.stratagraph.verification.faults.history.Operation.Outcome;
import io.stratagraph.verification.faults.history.Operation.Row;
import io.stratagraph.verification.faults.history.Operation.View;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Each bad history breaks one promise, and the legal ones are the nearest that do not. Ids count from 1. */
class HistoryCheckerTest {
    private final List<Operation> history = new ArrayList<>();

    @Nested
    class Appends {
        @Test
        void acceptsAnUnknownAppendThatAppearsLateOrNever() {
            addAppend(0, 1, UNKNOWN, List.of("a"));
            addAppend(0, 1, UNKNOWN, List.of("a"));
            addItemSetRead(2, 3, "", "");
            addItemSetRead(4, 5, "1,", "");
            assertThat(findBrokenPromises()).isEmpty();
        }

        @Test
        void detectsALostAppend() {
            addAppend(0, 1, OK, List.of("a"), createLog("a", "1,"));
            addItemSetRead(2, 3, "", "");
            assertThat(findBrokenPromises()).contains(Promise.DURABILITY);
        }

        @Test
        void detectsALostUpdate() {
            addAppend(0, 1, OK, List.of("a"), createLog("a", "1,"));
            addAppend(0, 1, OK, List.of("a"), createLog("a", "2,"));
            assertThat(findBrokenPromises()).containsExactly(Promise.DURABILITY);
        }

        @Test
        void detectsAnAppliedWriteThatWasRefused() {
            addAppend(0, 1, RETRYABLE, List.of("a"));
            addItemSetRead(2, 3, "1,", "");
            assertThat(findBrokenPromises()).containsExactly(Promise.ERROR_CONTRACT);
        }

        @Test
        void detectsAWriteThatWasAppliedTwice() {
            addAppend(0, 1, OK, List.of("a"), createLog("a", "1,1,"));
            assertThat(findBrokenPromises()).containsExactly(Promise.IDEMPOTENCY);
        }

        @Test
        void detectsWriteSkew() {
            addAppend(0, 1, OK, List.of("a"), createLog("a", "1,"), createLog("b", ""));
            addAppend(0, 1, OK, List.of("b"), createLog("a", ""), createLog("b", "2,"));
            assertThat(findBrokenPromises()).containsExactly(Promise.ISOLATION);
        }

        @Test
        void detectsALongFork() {
            addAppend(0, 9, UNKNOWN, List.of("a"));
            addAppend(0, 9, UNKNOWN, List.of("b"));
            addItemSetRead(0, 9, "1,", "");
            addItemSetRead(0, 9, "", "2,");
            assertThat(findBrokenPromises()).containsExactly(Promise.ISOLATION);
        }

        @Test
        void detectsAReadThatGoesBackInTime() {
            addAppend(0, 9, UNKNOWN, List.of("a"));
            addItemSetRead(1, 2, "1,", "");
            addItemSetRead(3, 4, "", "");
            assertThat(findBrokenPromises()).containsExactly(Promise.ISOLATION);
        }

        @Test
        void detectsAHalfAppliedWrite() {
            addAppend(0, 1, UNKNOWN, List.of("a", "b"));
            addItemSetRead(2, 3, "1,", "", new Row(View.OUT_EDGE, "a", "1"));
            assertThat(findBrokenPromises()).containsExactly(Promise.ATOMICITY);
        }

        @Test
        void detectsAHalfEdge() {
            addAppend(0, 1, UNKNOWN, List.of("a", "b"));
            addItemSetRead(2, 3, "1,", "1,", new Row(View.OUT_EDGE, "a", "1"), new Row(View.IN_EDGE, "b", "1"));
            assertThat(findBrokenPromises()).isEmpty();
            addItemSetRead(2, 3, "1,", "1,", new Row(View.OUT_EDGE, "a", "1"));
            assertThat(findBrokenPromises()).containsExactly(Promise.ATOMICITY);
        }

        @Test
        void detectsASearchThatMissesAnAcknowledgedWrite() {
            addAppend(0, 2, OK, List.of("a"), createLog("a", "1,"));
            add(Kind.SEARCH_ITEM_SET, List.of("a"), "red", 1, 3, OK);
            assertThat(findBrokenPromises()).isEmpty();
            add(Kind.SEARCH_ITEM_SET, List.of("a"), "red", 3, 4, OK);
            assertThat(findBrokenPromises()).containsExactly(Promise.SEARCH_FRESHNESS);
        }

        @Test
        void detectsASearchHitThatDoesNotMatch() {
            addAppend(0, 1, OK, List.of("a"), createLog("a", "1,"));
            add(Kind.SEARCH_ITEM_SET, List.of("a"), "blue", 2, 3, OK, new Row(View.SEARCH, "a", "1,"));
            assertThat(findBrokenPromises()).containsExactly(Promise.SEARCH_PRECISION);
        }

        private void addAppend(long start, long end, Outcome outcome, List<String> keys, Row... logs) {
            add(Kind.APPEND, keys, "red", start, end, outcome, logs);
        }

        private void addItemSetRead(long start, long end, String firstLog, String secondLog, Row... edges) {
            Stream<Row> items = Stream.of(createLog("a", firstLog), createLog("b", secondLog))
                    .flatMap(log -> Stream.of(
                            log, new Row(View.COLOR, log.key(), log.value().isEmpty() ? "" : "red")));
            add(
                    Kind.READ_ITEM_SET,
                    List.of("a", "b"),
                    "blue",
                    start,
                    end,
                    OK,
                    Stream.concat(items, Stream.of(edges)).toArray(Row[]::new));
        }

        private static Row createLog(String key, String log) {
            return new Row(View.VALUE, key, log);
        }
    }

    @Nested
    class Registers {
        @Test
        void acceptsEitherOrderOfConcurrentWritesButNotBoth() {
            addWrite("x", 0, 2, OK);
            addWrite("y", 1, 3, OK);
            addSearch("x", 4, 5);
            assertThat(findBrokenPromises()).isEmpty();
            addSearch("y", 6, 7);
            assertThat(findBrokenPromises()).containsExactly(Promise.DURABILITY);
        }

        @Test
        void detectsAStaleValue() {
            addWrite("x", 0, 1, OK);
            addWrite("y", 2, 3, OK);
            addSearch("x", 4, 5);
            assertThat(findBrokenPromises()).containsExactly(Promise.DURABILITY);
        }

        @Test
        void acceptsAnUnknownWriteThatTakesEffectLate() {
            addWrite("x", 0, 1, UNKNOWN);
            addWrite("y", 2, 3, OK);
            addSearch("y", 4, 5);
            addSearch("x", 6, 7);
            assertThat(findBrokenPromises()).isEmpty();
        }

        @Test
        void detectsAValueThatWasRefused() {
            addWrite("x", 0, 1, RETRYABLE);
            addSearch("x", 2, 3);
            assertThat(findBrokenPromises()).containsExactly(Promise.ERROR_CONTRACT);
        }

        @Test
        void detectsAMissedValueUnlessItMayBeOverwritten() {
            addWrite("w", 0, 1, OK);
            addWrite("x", 2, 3, OK);
            add(Kind.FIND_VALUE, List.of("r"), "x", 4, 6, OK);
            assertThat(findBrokenPromises()).containsExactly(Promise.SEARCH_FRESHNESS);
            addWrite("y", 5, 9, OK);
            assertThat(findBrokenPromises()).isEmpty();
        }

        @Test
        void detectsAnErrorWithoutADocumentedPrefix() {
            addWrite("x", 0, 1, UNEXPECTED);
            assertThat(findBrokenPromises()).containsExactly(Promise.ERROR_CONTRACT);
        }

        private void addWrite(String value, long start, long end, Outcome outcome) {
            add(Kind.WRITE_REGISTER, List.of("r"), value, start, end, outcome);
        }

        private void addSearch(String value, long start, long end) {
            add(Kind.SEARCH_REGISTER, List.of("r"), "", start, end, OK, new Row(View.VALUE, "r", value));
        }
    }

    @Nested
    class UniqueValues {
        @Test
        void detectsTwoOwnersUnlessTheFirstMayBeDropped() {
            addClaim("first", 0, 1, OK);
            addClaim("second", 2, 4, OK);
            assertThat(findBrokenPromises()).containsExactly(Promise.UNIQUENESS);
            add(Kind.RELEASE, List.of("hub", "first"), "", 3, 5, UNKNOWN);
            assertThat(findBrokenPromises()).isEmpty();
        }

        @Test
        void acceptsAnAcknowledgementThatArrivesAfterItsOwnerWasReplaced() {
            addClaim("first", 0, 9, OK);
            addRead(1, 2, "first");
            add(Kind.RELEASE, List.of("hub", "first"), "", 3, 4, OK);
            addClaim("second", 5, 6, OK);
            assertThat(findBrokenPromises()).isEmpty();
        }

        @Test
        void detectsASecondOwnerWhileAnUnknownClaimIsVisible() {
            addClaim("first", 0, 1, UNKNOWN);
            addClaim("second", 2, 3, OK);
            addRead(0, 4, "first");
            assertThat(findBrokenPromises()).containsExactly(Promise.UNIQUENESS);
        }

        @Test
        void detectsTwoOwnersInOneSnapshot() {
            addClaim("first", 0, 1, UNKNOWN);
            addClaim("second", 0, 1, UNKNOWN);
            addRead(2, 3, "first", "second");
            assertThat(findBrokenPromises()).containsExactly(Promise.UNIQUENESS);
        }

        @Test
        void detectsAClaimThatOutlivesItsOwner() {
            addClaim("first", 0, 1, OK);
            add(Kind.RELEASE, List.of("hub", "first"), "", 2, 3, OK);
            addClaim("second", 4, 5, CONSTRAINT_VIOLATION);
            assertThat(findBrokenPromises()).containsExactly(Promise.UNIQUENESS);
        }

        @Test
        void detectsALostOwner() {
            addClaim("first", 0, 1, OK);
            addRead(2, 3);
            assertThat(findBrokenPromises()).containsExactly(Promise.DURABILITY);
        }

        @Test
        void detectsADroppedOwnerInASearch() {
            addClaim("first", 0, 1, OK);
            add(Kind.RELEASE, List.of("hub", "first"), "", 2, 3, OK);
            addRead(4, 5, "first");
            assertThat(findBrokenPromises()).containsExactly(Promise.SEARCH_PRECISION);
        }

        @Test
        void detectsADanglingEdge() {
            add(Kind.READ_OWNERS, List.of("hub"), "", 0, 1, OK, new Row(View.IN_EDGE, "first", "email"));
            assertThat(findBrokenPromises()).containsExactly(Promise.ATOMICITY);
        }

        private void addClaim(String owner, long start, long end, Outcome outcome) {
            add(Kind.CLAIM, List.of("hub", owner), "email", start, end, outcome);
        }

        private void addRead(long start, long end, String... owners) {
            add(
                    Kind.READ_OWNERS,
                    List.of("hub"),
                    "",
                    start,
                    end,
                    OK,
                    Stream.of(View.SEARCH, View.OUT_EDGE, View.IN_EDGE)
                            .flatMap(view -> Stream.of(owners).map(owner -> new Row(view, owner, "email")))
                            .toArray(Row[]::new));
        }
    }

    private void add(Kind kind, List<String> keys, String value, long start, long end, Outcome outcome, Row... rows) {
        history.add(new Operation(
                history.size() + 1,
                kind,
                "front1",
                Operation.Transport.BYTECODE,
                keys,
                List.of(),
                value,
                start,
                end,
                outcome,
                "",
                List.of(rows)));
    }

    private List<Promise> findBrokenPromises() {
        return HistoryChecker.findViolations(history).stream()
                .map(Violation::promise)
                .distinct()
                .toList();
    }
}
