package io.stratagraph.bench.data;

import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The generated graph. Holds no per-element state, so it is built in microseconds at any size.
 *
 * <p>Vertices are numbered consecutively: accounts, cards, devices, addresses. Numbers from {@link #getVertexCount()}
 * upward denote accounts that the traffic creates, whose properties come from the same functions.
 */
public final class Dataset {
    public static final long IP_NUMBER_COUNT = 1L << 32;
    public static final String INITIAL_STATUS = "active";
    public static final long INITIAL_FLAGGED_AT = 0;
    /** Accounts 2n and 2n + 1 share a phone number. */
    public static final int ACCOUNTS_PER_PHONE = 2;

    private static final double EDGES_PER_ACCOUNT = 21.5;
    private static final int FLAGGED_PER_THOUSAND = 19;
    private static final long FIRST_PHONE_NUMBER = 2_000_000_000L;

    private final DatasetSpec spec;
    /** The first vertex number of each kind, then the vertex count. */
    private final int[] firstVertices = new int[5];

    private final SeededHash valueHash;
    private final SeededHash flaggedHash;
    private final SeededHash hash;
    private final GeneratedLinks links;
    private final GeneratedPayments payments;

    public Dataset(DatasetSpec spec) {
        this.spec = spec;
        int accountCount = (int) (spec.edgeCount() / EDGES_PER_ACCOUNT) / 2 * 2;
        firstVertices[1] = accountCount;
        firstVertices[2] = firstVertices[1] + (int) (accountCount * 25L / 35);
        firstVertices[3] = firstVertices[2] + (int) (accountCount * 25L / 35);
        firstVertices[4] = firstVertices[3] + (int) (accountCount * 15L / 35);
        this.hash = new SeededHash(spec.seed());
        this.valueHash = hash.derive("value");
        this.flaggedHash = hash.derive("flagged");
        this.links = new GeneratedLinks(this, hash.derive("links"));
        this.payments =
                new GeneratedPayments(accountCount, spec.edgeCount() - links.getLinkCount(), hash.derive("payments"));
    }

    public DatasetSpec getSpec() {
        return spec;
    }

    public GeneratedLinks getLinks() {
        return links;
    }

    public GeneratedPayments getPayments() {
        return payments;
    }

    public int getVertexCount() {
        return firstVertices[4];
    }

    public int getFirstVertex(VertexKind kind) {
        return firstVertices[kind.ordinal()];
    }

    public int getCount(VertexKind kind) {
        return firstVertices[kind.ordinal() + 1] - firstVertices[kind.ordinal()];
    }

    public VertexKind getKind(int vertex) {
        if (vertex < firstVertices[1] || vertex >= firstVertices[4]) {
            return VertexKind.ACCOUNT;
        }
        if (vertex < firstVertices[2]) {
            return VertexKind.CARD;
        }
        return vertex < firstVertices[3] ? VertexKind.DEVICE : VertexKind.ADDRESS;
    }

    public Object getId(int vertex) {
        return spec.idFormat().toId(vertex);
    }

    /** Returns the distribution by which the traffic chooses vertices of {@code kind}. */
    public ZipfDistribution createKeyDistribution(VertexKind kind) {
        return new ZipfDistribution(getFirstVertex(kind), getCount(kind), hash.derive(kind.getLabel()));
    }

    public String getEmail(int account) {
        return "user" + account + "@example.test";
    }

    public String getPhone(int account) {
        return "+1" + (FIRST_PHONE_NUMBER + account / ACCOUNTS_PER_PHONE);
    }

    /** The first member of each ring is flagged, and 1.9% of the other accounts: 2% in total. */
    public boolean isFlagged(int account) {
        return account % GeneratedLinks.ACCOUNTS_PER_RING_BLOCK == 0
                || flaggedHash.getInt(account, 1000) < FLAGGED_PER_THOUSAND;
    }

    /** Risk scores are uniform in [0, 1). */
    public double getRiskScore(int account) {
        return valueHash.getDouble(account);
    }

    /** Fingerprints are unique because the hash is a bijection of its index. */
    public String getFingerprint(int card) {
        return HexFormat.of().toHexDigits(valueHash.getLong(card));
    }

    public long getInitialIpNumber(int device) {
        return valueHash.getLong(device, IP_NUMBER_COUNT);
    }

    public String getPostalCode(int address) {
        return Integer.toString(10_000 + valueHash.getInt(address, 90_000));
    }

    /** Returns the initial properties of {@code vertex}, in a mutable map. */
    public Map<String, Object> getProperties(int vertex) {
        Map<String, Object> properties = new LinkedHashMap<>();
        switch (getKind(vertex)) {
            case ACCOUNT -> {
                properties.put(PropertyKeys.EMAIL, getEmail(vertex));
                properties.put(PropertyKeys.PHONE, getPhone(vertex));
                properties.put(
                        PropertyKeys.LAST_PAYMENT_AT,
                        GeneratedPayments.FIRST_MILLIS + valueHash.getLong(~vertex, GeneratedPayments.SPAN_MILLIS));
                properties.put(PropertyKeys.RISK_SCORE, getRiskScore(vertex));
                properties.put(PropertyKeys.FLAGGED, isFlagged(vertex));
            }
            case CARD -> {
                properties.put(PropertyKeys.FINGERPRINT, getFingerprint(vertex));
                properties.put(PropertyKeys.STATUS, INITIAL_STATUS);
                properties.put(PropertyKeys.FLAGGED_AT, INITIAL_FLAGGED_AT);
            }
            case DEVICE -> properties.put(PropertyKeys.IP_NUMBER, getInitialIpNumber(vertex));
            case ADDRESS -> properties.put(PropertyKeys.POSTAL_CODE, getPostalCode(vertex));
        }
        return properties;
    }
}
