package io.stratagraph.bench.data;

/**
 * The generated edges from accounts to identifiers. An account never links twice to one identifier.
 *
 * <p>Each pair of accounts divides 4 cards, 6 devices and 3 addresses at random, so degrees vary and the total is
 * exact. One in 10,000 devices and addresses is a hub with about 3,000 accounts. The first 3 to 20 accounts of every
 * block of 1,000 form a ring that shares one card, one device and one address.
 */
public final class GeneratedLinks {
    public static final int MAX_LINKS_PER_ACCOUNT = 10;
    public static final int ACCOUNTS_PER_RING_BLOCK = 1000;

    private static final int MIN_RING_SIZE = 3;
    private static final int MAX_RING_SIZE = 20;
    private static final int IDENTIFIERS_PER_HUB = 10_000;
    private static final int ACCOUNTS_PER_HUB = 3_000;
    /** Keeps the one hub of a small graph from taking most links. */
    private static final double MAX_HUB_PROBABILITY = 0.1;

    private static final int DRAWS_PER_ACCOUNT = 1024;

    private record IdentifierRange(
            int firstVertex, int count, int linksPerPair, int hubCount, double hubProbability, SeededHash hash) {}

    private final int accountCount;
    private final IdentifierRange[] ranges;
    private final SeededHash ringHash;
    private final SeededHash degreeHash;
    private final SeededHash timeHash;

    GeneratedLinks(Dataset dataset, SeededHash hash) {
        this.accountCount = dataset.getCount(VertexKind.ACCOUNT);
        this.ringHash = hash.derive("ring");
        this.degreeHash = hash.derive("degree");
        this.timeHash = hash.derive("time");
        this.ranges = new IdentifierRange[] {
            createRange(dataset, VertexKind.CARD, 4, hash),
            createRange(dataset, VertexKind.DEVICE, 6, hash),
            createRange(dataset, VertexKind.ADDRESS, 3, hash)
        };
    }

    private IdentifierRange createRange(Dataset dataset, VertexKind kind, int linksPerPair, SeededHash hash) {
        int count = dataset.getCount(kind);
        int hubCount = kind == VertexKind.CARD ? 0 : Math.ceilDiv(count, IDENTIFIERS_PER_HUB);
        double linkCount = accountCount / 2.0 * linksPerPair;
        double hubProbability = Math.min(MAX_HUB_PROBABILITY, (double) hubCount * ACCOUNTS_PER_HUB / linkCount);
        return new IdentifierRange(
                dataset.getFirstVertex(kind), count, linksPerPair, hubCount, hubProbability, hash.derive(kind.name()));
    }

    public long getLinkCount() {
        long linksPerPair = 0;
        for (IdentifierRange range : ranges) {
            linksPerPair += range.linksPerPair();
        }
        return accountCount / 2 * linksPerPair;
    }

    /** Returns the size of the ring in the block of {@code account}, which consists of the block's first accounts. */
    public int getRingSize(int account) {
        return MIN_RING_SIZE + ringHash.getInt(account / ACCOUNTS_PER_RING_BLOCK, MAX_RING_SIZE - MIN_RING_SIZE + 1);
    }

    /**
     * Stores the identifiers of {@code account} at the start of {@code identifiers} and returns their number, which is
     * 0 for an account that the traffic creates.
     */
    public int getIdentifiers(int account, int[] identifiers) {
        if (account >= accountCount) {
            return 0;
        }
        int positionInBlock = account % ACCOUNTS_PER_RING_BLOCK;
        boolean isRingMember = positionInBlock < MAX_RING_SIZE && positionInBlock < getRingSize(account);
        int size = 0;
        for (IdentifierRange range : ranges) {
            int evenDegree = 1
                    + degreeHash.getInt(
                            (long) range.firstVertex() * accountCount + account / 2, range.linksPerPair() - 1);
            int end = size + (account % 2 == 0 ? evenDegree : range.linksPerPair() - evenDegree);
            if (isRingMember) {
                identifiers[size++] =
                        range.firstVertex() + range.hash().getInt(~(account - positionInBlock), range.count());
            }
            for (long draw = (long) account * DRAWS_PER_ACCOUNT; size < end; draw += 2) {
                int identifier = drawIdentifier(range, draw);
                if (!containsValue(identifiers, size, identifier)) {
                    identifiers[size++] = identifier;
                }
            }
        }
        return size;
    }

    /** Returns the time by which {@code fraction} of the links, a value in [0, 1), had been created. */
    public static long getTimeAtFraction(double fraction) {
        return GeneratedPayments.FIRST_MILLIS + (long) (fraction * GeneratedPayments.SPAN_MILLIS);
    }

    /** Returns the {@code created_at} of a link, which only {@link Mix#WINDOWED} stores. */
    public long getCreatedAtMillis(int account, int identifier) {
        return getTimeAtFraction(timeHash.getDouble((long) account << Integer.SIZE | identifier));
    }

    public boolean hasLink(int account, int identifier) {
        int[] identifiers = new int[MAX_LINKS_PER_ACCOUNT];
        return containsValue(identifiers, getIdentifiers(account, identifiers), identifier);
    }

    private static int drawIdentifier(IdentifierRange range, long draw) {
        boolean isHub = range.hash().getDouble(draw) < range.hubProbability();
        return range.firstVertex()
                + (isHub
                        ? range.hash().getInt(draw + 1, range.hubCount()) * IDENTIFIERS_PER_HUB
                        : range.hash().getInt(draw + 1, range.count()));
    }

    private static boolean containsValue(int[] values, int size, int value) {
        for (int index = 0; index < size; index++) {
            if (values[index] == value) {
                return true;
            }
        }
        return false;
    }
}
