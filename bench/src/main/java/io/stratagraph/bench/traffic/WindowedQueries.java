package io.stratagraph.bench.traffic;

import static io.stratagraph.bench.data.PropertyKeys.AMOUNT;
import static io.stratagraph.bench.data.PropertyKeys.CREATED_AT;
import static io.stratagraph.bench.data.PropertyKeys.RISK_SCORE;
import static io.stratagraph.bench.traffic.Queries.FOUR_HOP_NEIGHBOR_LIMIT;
import static io.stratagraph.bench.traffic.Queries.FOUR_HOP_RESULT_LIMIT;
import static io.stratagraph.bench.traffic.Queries.LINKS;
import static io.stratagraph.bench.traffic.Queries.NEIGHBOR_LIMIT;
import static io.stratagraph.bench.traffic.Queries.NEWEST_PAYMENT_LIMIT;
import static org.apache.tinkerpop.gremlin.util.CollectionUtil.asMap;

import io.stratagraph.bench.client.Query;
import io.stratagraph.bench.client.Query.Shape;
import io.stratagraph.bench.data.Mix;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/** The queries in which {@link Mix#WINDOWED} differs from {@link Queries}. */
final class WindowedQueries {
    // Each shape has the arguments of its standard form, followed by those that its comment lists.

    /** time */
    private static final Shape LINK_DEVICE = (g, arguments) -> Queries.linkDevice(g, arguments)
            .option(Merge.onCreate, asMap(CREATED_AT, arguments.getLast()))
            .count();

    /** time */
    private static final Shape MERGE_ACCOUNT =
            (g, arguments) -> Queries.mergeAccount(g, arguments.subList(0, arguments.size() - 1))
                    .property(CREATED_AT, arguments.getLast())
                    .count();

    /** start of the window */
    private static final Shape ONE_HOP = (g, arguments) ->
            addOutHop(g.V(arguments.get(0)), arguments.get(1), NEIGHBOR_LIMIT).elementMap();

    /** start of the window, least risk score */
    private static final Shape TWO_HOP_COUNT =
            (g, arguments) -> addTwoHops(g.V(arguments.get(0)), arguments.get(1), NEIGHBOR_LIMIT)
                    .dedup()
                    .has(RISK_SCORE, P.gte(arguments.get(2)))
                    .count();

    /** start of the window */
    private static final Shape FOUR_HOP = (g, arguments) -> addTwoHops(
                    addTwoHops(g.V(arguments.get(0)), arguments.get(1), FOUR_HOP_NEIGHBOR_LIMIT),
                    arguments.get(1),
                    FOUR_HOP_NEIGHBOR_LIMIT)
            .dedup()
            .limit(FOUR_HOP_RESULT_LIMIT)
            .id();

    /** least amount */
    private static final Shape NEWEST_PAYMENTS = (g, arguments) -> g.V(arguments.get(0))
            .inE("paid")
            .has(AMOUNT, P.gte(arguments.get(1)))
            .order()
            .by(CREATED_AT, Order.desc)
            .limit(NEWEST_PAYMENT_LIMIT)
            .valueMap();

    private WindowedQueries() {}

    /** Returns the query of {@code request}, whose standard form is {@code query}. */
    static Query convertQuery(Query query, Request request, WriteLog writes) {
        return switch (request.operation()) {
            case LINK_DEVICE -> extendQuery(query, LINK_DEVICE, writes.getTimeMillis(request.key()));
            case MERGE_ACCOUNT -> extendQuery(query, MERGE_ACCOUNT, writes.getTimeMillis(request.key()));
            case ONE_HOP -> extendQuery(query, ONE_HOP, request.lowerBound());
            case TWO_HOP_COUNT -> extendQuery(query, TWO_HOP_COUNT, request.lowerBound(), request.minRiskScore());
            case FOUR_HOP -> extendQuery(query, FOUR_HOP, request.lowerBound());
            case NEWEST_PAYMENTS -> extendQuery(query, NEWEST_PAYMENTS, request.minAmount());
            default -> query;
        };
    }

    private static Query extendQuery(Query query, Shape shape, Object... furtherArguments) {
        List<Object> arguments = new ArrayList<>(query.arguments());
        arguments.addAll(List.of(furtherArguments));
        return new Query(shape, arguments);
    }

    private static GraphTraversal<Vertex, Vertex> addOutHop(
            GraphTraversal<Vertex, Vertex> traversal, Object sinceMillis, int limit) {
        return traversal.local(
                __.outE(LINKS).has(CREATED_AT, P.gte(sinceMillis)).limit(limit).inV());
    }

    private static GraphTraversal<Vertex, Vertex> addTwoHops(
            GraphTraversal<Vertex, Vertex> traversal, Object sinceMillis, int limit) {
        return addOutHop(traversal, sinceMillis, limit)
                .local(__.inE(LINKS)
                        .has(CREATED_AT, P.gte(sinceMillis))
                        .limit(limit)
                        .outV());
    }
}
