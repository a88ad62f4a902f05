package io.stratagraph.verification.faults.history;

import java.util.List;

/**
 * One request as its client saw it. Times are nanoseconds of the runner's monotonic clock.
 *
 * @param keys the vertex ids that {@link Kind} describes
 * @param readOnlyKeys the items that an append reads and does not write
 * @param error the error's message, or an empty string
 */
public record Operation(
        long id,
        Kind kind,
        String front,
        Transport transport,
        List<String> keys,
        List<String> readOnlyKeys,
        String value,
        long startNanos,
        long endNanos,
        Outcome outcome,
        String error,
        List<Row> rows) {

    public enum Kind {
        /** Appends its id to the log of each key, sets their color to the value, and links two keys with an edge. */
        APPEND,
        /** Reads logs, colors and edges of the keys, and searches for the color in the value, in one request. */
        READ_ITEM_SET,
        /** Searches for the color in the value, which only the keys can have. */
        SEARCH_ITEM_SET,
        /** Sets the key's indexed property, without reading it, to a value that no other write uses. */
        WRITE_REGISTER,
        READ_REGISTER,
        /** Searches for the prefix that all values of the key have. */
        SEARCH_REGISTER,
        /** Searches for the value of an acknowledged write. */
        FIND_VALUE,
        /** Creates the second key with the unique value and an edge to the first key, the hub. */
        CLAIM,
        /** Drops the second key. */
        RELEASE,
        /** Searches for the hub's owners, and reads both halves of their edges. */
        READ_OWNERS;

        public boolean isWrite() {
            return this == APPEND || this == WRITE_REGISTER || this == CLAIM || this == RELEASE;
        }

        public boolean isSearch() {
            return !isWrite() && this != READ_REGISTER;
        }
    }

    /** How a request is encoded and sent. */
    public enum Transport {
        BYTECODE,
        /** Bytecode in a session, followed by a commit, as {@code g.tx()} sends it. */
        TRANSACTION,
        /** A script over the driver's WebSocket. */
        SCRIPT,
        /** A script in an HTTP request, with results as plain JSON. */
        HTTP
    }

    public enum Outcome {
        OK,
        /** The server said that nothing was applied. */
        RETRYABLE,
        /** The same, because an explicit transaction lost a conflict, which only its client can retry. */
        CONFLICT,
        CONSTRAINT_VIOLATION,
        /** The server said so, the connection failed, or the client timed out. */
        UNKNOWN,
        /** An error that a valid request must never get. */
        UNEXPECTED
    }

    public enum View {
        VALUE,
        COLOR,
        SEARCH,
        OUT_EDGE,
        IN_EDGE
    }

    /** One result: how it was reached, its vertex and its value. */
    public record Row(View view, String key, String value) {}

    public boolean isOk() {
        return outcome == Outcome.OK;
    }

    /** A refusal that another write has caused is no failure; {@link ConflictChecker} tests that there is such a write. */
    public boolean isFailure() {
        return !isOk() && outcome != Outcome.CONFLICT && outcome != Outcome.CONSTRAINT_VIOLATION;
    }

    /** Storage answers a read by id, and one by the unique property from its claims. */
    public boolean isReadWithoutIndex() {
        return kind == Kind.READ_REGISTER || (kind == Kind.READ_OWNERS && value.equals("email"));
    }

    public boolean mayBeApplied() {
        return outcome != Outcome.RETRYABLE && outcome != Outcome.CONFLICT && outcome != Outcome.CONSTRAINT_VIOLATION;
    }

    /** A write with an unknown outcome may take effect at any later time. */
    public long getLatestEffectNanos() {
        return isOk() ? endNanos : Long.MAX_VALUE;
    }

    public Operation withInterval(long newStartNanos, long newEndNanos) {
        return new Operation(
                id,
                kind,
                front,
                transport,
                keys,
                readOnlyKeys,
                value,
                newStartNanos,
                newEndNanos,
                outcome,
                error,
                rows);
    }

    public List<Row> getRows(View view) {
        return rows.stream().filter(row -> row.view() == view).toList();
    }
}
