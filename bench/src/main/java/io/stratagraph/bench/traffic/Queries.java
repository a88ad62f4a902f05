package io.stratagraph.bench.traffic;

import static io.stratagraph.bench.data.PropertyKeys.AMOUNT;
import static io.stratagraph.bench.data.PropertyKeys.CREATED_AT;
import static io.stratagraph.bench.data.PropertyKeys.EMAIL;
import static io.stratagraph.bench.data.PropertyKeys.FLAGGED;
import static io.stratagraph.bench.data.PropertyKeys.FLAGGED_AT;
import static io.stratagraph.bench.data.PropertyKeys.IP_NUMBER;
import static io.stratagraph.bench.data.PropertyKeys.LAST_PAYMENT_AT;
import static io.stratagraph.bench.data.PropertyKeys.PHONE;
import static io.stratagraph.bench.data.PropertyKeys.STATUS;
import static org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality.single;

import io.stratagraph.bench.data.Dataset;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/** The Gremlin form of each request. Every write ends in {@code count()}, so no vendor-specific type is returned. */
public final class Queries {
    public static final int NEIGHBOR_LIMIT = 20;
    public static final int FOUR_HOP_NEIGHBOR_LIMIT = 5;
    public static final int FOUR_HOP_RESULT_LIMIT = 100;
    public static final int HOURLY_PAYMENT_LIMIT = 100;
    public static final int NEWEST_PAYMENT_LIMIT = 10;
    public static final int SEARCH_LIMIT = 50;
    public static final String COUNT_KEY = "count";
    public static final String SUM_KEY = "sum";

    private static final String[] LINKS = {"uses_card", "uses_device", "ships_to"};

    private final GraphTraversalSource g;
    private final WriteLog writes;
    private final Dataset dataset;

    public Queries(GraphTraversalSource g, WriteLog writes) {
        this.g = g;
        this.writes = writes;
        this.dataset = writes.getDataset();
    }

    public GraphTraversal<?, ?> buildTraversal(Request request) {
        int key = request.key();
        return switch (request.operation()) {
            case ADD_PAYMENT -> buildPayment(key).count();
            case LINK_DEVICE -> buildDeviceLink(key).count();
            case MERGE_ACCOUNT -> buildAccountMerge(key).count();
            case FLAG_CARD ->
                startAt(writes.getTarget(key))
                        .property(single, STATUS, writes.getStatus(key))
                        .property(single, FLAGGED_AT, writes.getTimeMillis(key))
                        .count();
            case ONE_HOP ->
                startAt(key).local(__.out(LINKS).limit(NEIGHBOR_LIMIT)).elementMap();
            case TWO_HOP_COUNT ->
                addTwoHops(startAt(key), NEIGHBOR_LIMIT)
                        .dedup()
                        .has(FLAGGED, true)
                        .count();
            case FOUR_HOP ->
                addTwoHops(addTwoHops(startAt(key), FOUR_HOP_NEIGHBOR_LIMIT), FOUR_HOP_NEIGHBOR_LIMIT)
                        .dedup()
                        .limit(FOUR_HOP_RESULT_LIMIT)
                        .id();
            case HOURLY_TOTAL ->
                startAt(key)
                        .outE("paid")
                        .has(CREATED_AT, P.gte(request.lowerBound()))
                        .limit(HOURLY_PAYMENT_LIMIT)
                        .values(AMOUNT)
                        .fold()
                        .project(COUNT_KEY, SUM_KEY)
                        .by(__.count(Scope.local))
                        .by(__.sum(Scope.local));
            case NEWEST_PAYMENTS ->
                startAt(dataset.getPayments().getSellers().getVertex(key))
                        .inE("paid")
                        .order()
                        .by(CREATED_AT, Order.desc)
                        .limit(NEWEST_PAYMENT_LIMIT)
                        .valueMap();
            case BY_EMAIL -> g.V().has("account", EMAIL, dataset.getEmail(key)).id();
            case BY_PHONE -> g.V().has("account", PHONE, dataset.getPhone(key)).id();
            case IP_RANGE ->
                g.V().has("device", IP_NUMBER, P.between(request.lowerBound(), request.upperBound()))
                        .limit(SEARCH_LIMIT)
                        .id();
            case RECENT_FLAGS ->
                g.V().has("card", FLAGGED_AT, P.gte(request.lowerBound()))
                        .limit(SEARCH_LIMIT)
                        .id();
            case SEARCH_AFTER_FLAG ->
                g.V().has("card", FLAGGED_AT, request.lowerBound()).id();
            case LINK_COUNT -> startAt(key).outE(LINKS).count();
        };
    }

    private GraphTraversal<?, ?> buildPayment(int write) {
        long timeMillis = writes.getTimeMillis(write);
        return startAt(writes.getAccount(write))
                .property(single, LAST_PAYMENT_AT, timeMillis)
                .addE("paid")
                .to(__.V(dataset.getId(writes.getTarget(write))))
                .property(AMOUNT, writes.getAmount(write))
                .property(CREATED_AT, timeMillis);
    }

    private GraphTraversal<?, ?> buildDeviceLink(int write) {
        Map<Object, Object> edge = new LinkedHashMap<>();
        edge.put(T.label, "uses_device");
        edge.put(Direction.OUT, dataset.getId(writes.getAccount(write)));
        edge.put(Direction.IN, dataset.getId(writes.getTarget(write)));
        return startAt(writes.getTarget(write))
                .property(single, IP_NUMBER, writes.getIpNumber(write))
                .mergeE(edge);
    }

    private GraphTraversal<?, ?> buildAccountMerge(int write) {
        int account = writes.getAccount(write);
        Map<Object, Object> match = new LinkedHashMap<>();
        match.put(T.label, "account");
        match.put(EMAIL, dataset.getEmail(account));
        Map<Object, Object> onCreate = new LinkedHashMap<>(dataset.getProperties(account));
        onCreate.remove(EMAIL);
        onCreate.put(T.id, dataset.getId(account));
        return g.mergeV(match)
                .option(Merge.onCreate, onCreate)
                .addE("uses_card")
                .to(__.V(dataset.getId(writes.getTarget(write))));
    }

    private GraphTraversal<Vertex, Vertex> startAt(int vertex) {
        return g.V(dataset.getId(vertex));
    }

    private static GraphTraversal<Vertex, Vertex> addTwoHops(GraphTraversal<Vertex, Vertex> traversal, int limit) {
        return traversal.local(__.out(LINKS).limit(limit)).local(__.in(LINKS).limit(limit));
    }
}
