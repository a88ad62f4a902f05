package io.stratagraph.model;

/** A set of ids in primitive arrays, which numbers its members in the order of their addition. Not thread-safe. */
public final class IdSet {
    private static final int MIN_TABLE_SIZE = 16;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final IdList members;

    /** Open addressing: 0, or 1 plus the index of a member. Its size is a power of two, and at least {@code 2 * members.size()}. */
    private int[] table;

    public IdSet(int expectedCount) {
        members = new IdList(expectedCount);
        table = new int[Math.max(MIN_TABLE_SIZE, 4 * Integer.highestOneBit(expectedCount))];
    }

    /** Returns the members, which the caller must not change. */
    public IdList getMembers() {
        return members;
    }

    /** Adds the id at {@code index} of {@code ids} unless it is a member, and returns its index in {@link #getMembers}. */
    public int addId(IdList ids, int index) {
        int mask = table.length - 1;
        int position = getPosition(ids.getBits(index));
        for (; table[position] != 0; position = (position + 1) & mask) {
            if (members.equalsId(table[position] - 1, ids, index)) {
                return table[position] - 1;
            }
        }
        members.addId(ids, index);
        return registerLastMember(position);
    }

    /** Returns whether {@code id} was absent. */
    public boolean add(ElementId id) {
        int mask = table.length - 1;
        int position = getPosition(id.bits);
        for (; table[position] != 0; position = (position + 1) & mask) {
            if (members.equalsId(table[position] - 1, id)) {
                return false;
            }
        }
        members.add(id);
        registerLastMember(position);
        return true;
    }

    /** Fibonacci hashing spreads consecutive integers more evenly than a random hash would, and takes one multiplication. */
    private int getPosition(long bits) {
        return (int)
                (((bits ^ (bits >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(table.length - 1L));
    }

    private int registerLastMember(int position) {
        table[position] = members.size();
        if (2 * members.size() > table.length) {
            growTable();
        }
        return members.size() - 1;
    }

    private void growTable() {
        table = new int[2 * table.length];
        int mask = table.length - 1;
        for (int index = 0; index < members.size(); index++) {
            int position = getPosition(members.getBits(index));
            while (table[position] != 0) {
                position = (position + 1) & mask;
            }
            table[position] = index + 1;
        }
    }
}
