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
import static org.apache.tinkerpop.gremlin.util.CollectionUtil.asMap;

import io.stratagraph.bench.client.Query;
import io.stratagraph.bench.client.Query.Shape;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.Mix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Edge;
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

    static final String[] LINKS = {"uses_card", "uses_device", "ships_to"};

    // Each shape's comment lists its arguments.

    /** buyer, seller, amount, time */
    private static final Shape ADD_PAYMENT = (g, arguments) -> g.V(arguments.get(0))
            .property(single, LAST_PAYMENT_AT, arguments.get(3))
            .addE("paid")
            .to(__.V(arguments.get(1)))
            .property(AMOUNT, arguments.get(2))
            .property(CREATED_AT, arguments.get(3))
            .count();
    /** account, device, ip_number */
    private static final Shape LINK_DEVICE =
            (g, arguments) -> linkDevice(g, arguments).count();

    /** account, card, email, then the keys and values of the account's other properties */
    private static final Shape MERGE_ACCOUNT =
            (g, arguments) -> mergeAccount(g, arguments).count();

    /** card, status, time */
    private static final Shape FLAG_CARD = (g, arguments) -> g.V(arguments.get(0))
            .property(single, STATUS, arguments.get(1))
            .property(single, FLAGGED_AT, arguments.get(2))
            .count();
    /** account */
    private static final Shape ONE_HOP = (g, arguments) ->
            g.V(arguments.get(0)).local(__.out(LINKS).limit(NEIGHBOR_LIMIT)).elementMap();
    /** account */
    private static final Shape TWO_HOP_COUNT = (g, arguments) -> addTwoHops(g.V(arguments.get(0)), NEIGHBOR_LIMIT)
            .dedup()
            .has(FLAGGED, true)
            .count();
    /** account */
    private static final Shape FOUR_HOP = (g, arguments) -> addTwoHops(
                    addTwoHops(g.V(arguments.get(0)), FOUR_HOP_NEIGHBOR_LIMIT), FOUR_HOP_NEIGHBOR_LIMIT)
            .dedup()
            .limit(FOUR_HOP_RESULT_LIMIT)
            .id();
    /** account, start of the window */
    private static final Shape HOURLY_TOTAL = (g, arguments) -> g.V(arguments.get(0))
            .outE("paid")
            .has(CREATED_AT, P.gte(arguments.get(1)))
            .limit(HOURLY_PAYMENT_LIMIT)
            .values(AMOUNT)
            .fold()
            .project(COUNT_KEY, SUM_KEY)
            .by(__.count(Scope.local))
            .by(__.sum(Scope.local));
    /** seller */
    private static final Shape NEWEST_PAYMENTS = (g, arguments) -> g.V(arguments.get(0))
            .inE("paid")
            .order()
            .by(CREATED_AT, Order.desc)
            .limit(NEWEST_PAYMENT_LIMIT)
            .valueMap();
    /** account */
    private static final Shape LINK_COUNT =
            (g, arguments) -> g.V(arguments.get(0)).outE(LINKS).count();
    /** label, property, value */
    private static final Shape BY_VALUE =
            (g, arguments) -> g.V().has((String) arguments.get(0), (String) arguments.get(1), arguments.get(2))
                    .id();
    /** lower bound, upper bound */
    private static final Shape IP_RANGE =
            (g, arguments) -> g.V().has("device", IP_NUMBER, P.between(arguments.get(0), arguments.get(1)))
                    .limit(SEARCH_LIMIT)
                    .id();
    /** start of the window */
    private static final Shape RECENT_FLAGS = (g, arguments) -> g.V().has("card", FLAGGED_AT, P.gte(arguments.get(0)))
            .limit(SEARCH_LIMIT)
            .id();

    private final WriteLog writes;
    private final Dataset dataset;

    public Queries(WriteLog writes) {
        this.writes = writes;
        this.dataset = writes.getDataset();
    }

    public Query buildQuery(Request request) {
        Query query = buildStandardQuery(request);
        return dataset.getSpec().mix() == Mix.WINDOWED ? WindowedQueries.convertQuery(query, request, writes) : query;
    }

    private Query buildStandardQuery(Request request) {
        int key = request.key();
        return switch (request.operation()) {
            case ADD_PAYMENT ->
                new Query(
                        ADD_PAYMENT,
                        getAccountId(key),
                        getTargetId(key),
                        writes.getAmount(key),
                        writes.getTimeMillis(key));
            case LINK_DEVICE -> new Query(LINK_DEVICE, getAccountId(key), getTargetId(key), writes.getIpNumber(key));
            case MERGE_ACCOUNT -> buildAccountMerge(key);
            case FLAG_CARD -> new Query(FLAG_CARD, getTargetId(key), writes.getStatus(key), writes.getTimeMillis(key));
            case ONE_HOP -> new Query(ONE_HOP, dataset.getId(key));
            case TWO_HOP_COUNT -> new Query(TWO_HOP_COUNT, dataset.getId(key));
            case FOUR_HOP -> new Query(FOUR_HOP, dataset.getId(key));
            case HOURLY_TOTAL -> new Query(HOURLY_TOTAL, dataset.getId(key), request.lowerBound());
            case NEWEST_PAYMENTS ->
                new Query(
                        NEWEST_PAYMENTS,
                        dataset.getId(dataset.getPayments().getSellers().getVertex(key)));
            case LINK_COUNT -> new Query(LINK_COUNT, dataset.getId(key));
            case BY_EMAIL -> new Query(BY_VALUE, "account", EMAIL, dataset.getEmail(key));
            case BY_PHONE -> new Query(BY_VALUE, "account", PHONE, dataset.getPhone(key));
            case IP_RANGE -> new Query(IP_RANGE, request.lowerBound(), request.upperBound());
            case RECENT_FLAGS -> new Query(RECENT_FLAGS, request.lowerBound());
            case SEARCH_AFTER_FLAG -> new Query(BY_VALUE, "card", FLAGGED_AT, request.lowerBound());
        };
    }

    private Query buildAccountMerge(int write) {
        int account = writes.getAccount(write);
        List<Object> arguments =
                new ArrayList<>(List.of(getAccountId(write), getTargetId(write), dataset.getEmail(account)));
        dataset.getProperties(account).forEach((key, value) -> {
            if (!key.equals(EMAIL)) {
                arguments.addAll(List.of(key, value));
            }
        });
        return new Query(MERGE_ACCOUNT, arguments);
    }

    private Object getAccountId(int write) {
        return dataset.getId(writes.getAccount(write));
    }

    private Object getTargetId(int write) {
        return dataset.getId(writes.getTarget(write));
    }

    static GraphTraversal<Vertex, Edge> linkDevice(GraphTraversalSource g, List<Object> arguments) {
        return g.V(arguments.get(1))
                .property(single, IP_NUMBER, arguments.get(2))
                .mergeE(asMap(T.label, "uses_device", Direction.OUT, arguments.get(0), Direction.IN, arguments.get(1)));
    }

    static GraphTraversal<Vertex, Edge> mergeAccount(GraphTraversalSource g, List<Object> arguments) {
        Map<Object, Object> onCreate =
                asMap(arguments.subList(3, arguments.size()).toArray());
        onCreate.put(T.id, arguments.get(0));
        return g.mergeV(asMap(T.label, "account", EMAIL, arguments.get(2)))
                .option(Merge.onCreate, onCreate)
                .addE("uses_card")
                .to(__.V(arguments.get(1)));
    }

    private static GraphTraversal<Vertex, Vertex> addTwoHops(GraphTraversal<Vertex, Vertex> traversal, int limit) {
        return traversal.local(__.out(LINKS).limit(limit)).local(__.in(LINKS).limit(limit));
    }
}
