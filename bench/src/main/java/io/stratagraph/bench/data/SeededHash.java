package io.stratagraph.bench.data;

/** A random-access pseudorandom sequence: element {@code index} is computed directly, with the SplitMix64 mixer. */
public record SeededHash(long seed) {
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    /** Returns an independent sequence for one purpose. */
    public SeededHash derive(String purpose) {
        return new SeededHash(getLong(purpose.hashCode()));
    }

    public long getLong(long index) {
        long bits = seed + (index + 1) * GOLDEN_GAMMA;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Returns a value in [0, bound). */
    public long getLong(long index, long bound) {
        return Math.unsignedMultiplyHigh(getLong(index), bound);
    }

    /** Returns a value in [0, bound). */
    public int getInt(long index, int bound) {
        return (int) getLong(index, bound);
    }

    /** Returns a value in [0, 1). */
    public double getDouble(long index) {
        return (getLong(index) >>> 11) * 0x1.0p-53;
    }
}
