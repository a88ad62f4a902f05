package io.stratagraph.bench.data;

/** The parameters that determine a generated graph. */
public record DatasetSpec(long edgeCount, long seed, IdFormat idFormat, Mix mix) {
    public static final long MIN_EDGE_COUNT = 1_000;
    /** Vertex numbers are ints, and this many edges have 2.06 billion vertices. */
    public static final long MAX_EDGE_COUNT = 15_500_000_000L;

    public DatasetSpec(long edgeCount, long seed, IdFormat idFormat) {
        this(edgeCount, seed, idFormat, Mix.STANDARD);
    }

    public DatasetSpec {
        if (edgeCount < MIN_EDGE_COUNT || edgeCount > MAX_EDGE_COUNT) {
            throw new IllegalArgumentException(
                    "edges=%d is outside the range %d to %d".formatted(edgeCount, MIN_EDGE_COUNT, MAX_EDGE_COUNT));
        }
    }
}
