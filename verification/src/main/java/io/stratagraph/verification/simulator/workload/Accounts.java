package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.transaction.Isolation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The schema of the workloads, and the source of their arguments. Few ids and values keep contention high. */
public final class Accounts {
    public static final String LABEL = "account";
    public static final String EMAIL = "email";
    public static final String SCORE = "score";
    public static final String TAGS = "tags";
    public static final String ADDRESS = "ip";
    public static final String STREET = "street";
    public static final String BALANCE = "balance";
    public static final String DEVICE = "device";
    public static final String FINGERPRINT = "fingerprint";
    public static final String PAID = "paid";
    public static final String KNOWS = "knows";
    public static final String CREATED_AT = "created_at";

    public static final Schema SCHEMA = new Schema(
            1,
            6,
            List.of(
                    new IndexDefinition(0, LABEL, EMAIL, IndexType.STRING, true, 0),
                    new IndexDefinition(1, LABEL, SCORE, IndexType.LONG, false, 0),
                    new IndexDefinition(2, LABEL, TAGS, IndexType.STRING, false, 0),
                    new IndexDefinition(3, LABEL, ADDRESS, IndexType.IP, false, 0),
                    new IndexDefinition(4, LABEL, STREET, IndexType.TEXT, false, 0),
                    new IndexDefinition(5, DEVICE, FINGERPRINT, IndexType.LONG, false, 0)),
            List.of(new EdgeOrder(PAID, CREATED_AT)));

    /** Matches every vertex of the workloads. */
    public static final VertexQuery ALL_VERTICES = new VertexQuery(List.of(LABEL, DEVICE), List.of(), true, null);

    private final RandomGenerator random;
    private final List<ElementId> ids;
    private long nextSerialNumber = 1;

    public Accounts(RandomGenerator random, int accountCount) {
        this.random = random;
        this.ids = IntStream.range(0, accountCount)
                .mapToObj(index -> index % 2 == 0 ? ElementId.of(index) : ElementId.of("a" + index))
                .toList();
    }

    public static List<PropertyValue> toValues(Object value) {
        return List.of(PropertyValue.of(value));
    }

    public static VertexQuery createQuery(PropertyFilter... filters) {
        return new VertexQuery(List.of(LABEL), List.of(filters), true, null);
    }

    public static VertexQuery createProjection(String key) {
        return new VertexQuery(List.of(), List.of(), true, List.of(key));
    }

    public List<ElementId> getIds() {
        return ids;
    }

    RandomGenerator getRandom() {
        return random;
    }

    <T> T drawFrom(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Favors the first ids. */
    ElementId drawId() {
        return ids.get(Math.min(random.nextInt(ids.size()), random.nextInt(2 * ids.size())));
    }

    List<ElementId> drawDistinctIds(int count) {
        return Stream.generate(this::drawId)
                .distinct()
                .limit(Math.min(count, ids.size()))
                .toList();
    }

    String drawEmail() {
        return "user" + random.nextInt(2 * ids.size()) + "@example.com";
    }

    long drawScore() {
        return random.nextInt(6);
    }

    int drawLimit() {
        return random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 4);
    }

    Isolation drawIsolation() {
        return random.nextInt(4) == 0 ? Isolation.SNAPSHOT : Isolation.SERIALIZABLE;
    }

    long allocateSerialNumber() {
        return nextSerialNumber++;
    }

    VertexRecord createAccount(ElementId id, String email) {
        Map<String, List<PropertyValue>> properties = new TreeMap<>();
        properties.put(EMAIL, toValues(email));
        properties.put(SCORE, toValues(drawScore()));
        properties.put(BALANCE, toValues(100L));
        return new VertexRecord(id, LABEL, properties);
    }
}
