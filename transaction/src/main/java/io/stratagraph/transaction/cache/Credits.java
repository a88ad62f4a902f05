package io.stratagraph.transaction.cache;

/**
 * The <b>credit</b> of an entry, and of each list in it, weighs its hits against its costs. An entry without credit is evicted, and a row
 * or list without credit is declined: the stream of a large cluster changes some keys far more often than one front server reads them.
 *
 * <p>Lanes add to a credit without synchronization, since a lost update only changes what stays cached.
 */
final class Credits {
    static final int MAX = Byte.MAX_VALUE;
    static final int INITIAL = 32;

    /** A hit is worth this many changes at the lowest {@link ChangeCost}. A read that precedes a new base counts as one. */
    static final int HIT_GAIN = 16;

    /** The cost of a pass of eviction. */
    static final int EVICTION_COST = INITIAL;

    private Credits() {}

    /** Returns whether a hit raises {@code credit}. Hits therefore seldom write to an entry that seldom changes. */
    static boolean hasRoom(int credit) {
        return credit <= MAX - HIT_GAIN;
    }

    /** Records a hit in the credit at {@code offset}. */
    static void addHit(byte[] array, int offset) {
        int credit = array[offset];
        if (hasRoom(credit)) {
            array[offset] = (byte) (credit + HIT_GAIN);
        }
    }
}
