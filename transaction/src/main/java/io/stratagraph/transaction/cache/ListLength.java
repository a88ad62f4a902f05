package io.stratagraph.transaction.cache;

/** How many edges of a list are cached. Each change copies the list, so it gets the shortest length that serves its queries. */
enum ListLength {
    SHORT,
    MEDIUM,
    LONG;

    private static final ListLength[] VALUES = values();

    static ListLength fromOrdinal(int ordinal) {
        return VALUES[ordinal];
    }

    /** Returns the length for a query with {@code limit}. */
    static ListLength forLimit(int limit, CacheOptions options) {
        return limit <= SHORT.getEdgeCount(options) ? SHORT : limit <= MEDIUM.getEdgeCount(options) ? MEDIUM : LONG;
    }

    int getEdgeCount(CacheOptions options) {
        return this == SHORT ? options.shortListLength() : options.longListLength() / (this == MEDIUM ? 2 : 1);
    }

    ListLength getLonger() {
        return this == SHORT ? MEDIUM : LONG;
    }
}
