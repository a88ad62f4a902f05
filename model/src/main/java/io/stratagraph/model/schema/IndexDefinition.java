package io.stratagraph.model.schema;

/**
 * An index on one property of one vertex label.
 *
 * @param id never reused in a cluster
 * @param readyTimestamp the index serves only read timestamps above this; {@link #BUILDING} until its backfill is done
 */
public record IndexDefinition(
        int id, String label, String property, IndexType type, boolean unique, long readyTimestamp) {
    public static final long BUILDING = Long.MAX_VALUE;
}
