package io.stratagraph.server.warmup;

import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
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
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;

/**
 * Random requests with the common steps, value types and id types. The compiler omits each branch that they never take, and
 * compiles the method again when a client does, so variety matters more than realism.
 */
final class WarmUpRequests {
    static final int LOAD_REQUEST_COUNT = 40;

    private static final int VERTICES_PER_LOAD_REQUEST = 50;
    private static final int VERTEX_COUNT = LOAD_REQUEST_COUNT * VERTICES_PER_LOAD_REQUEST;
    private static final String ITEM = "item";
    private static final String EVENT = "event";
    private static final String[] LINKS = {"first_link", "second_link"};
    private static final String NAME = "name";
    private static final String TAG = "tag";
    private static final String TIME = "time";
    private static final String FLAG = "flag";
    private static final String WEIGHT = "weight";

    static final SchemaSpec SCHEMA = new SchemaSpec(
            List.of(
                    new SchemaSpec.Index(ITEM, NAME, IndexType.STRING, true),
                    new SchemaSpec.Index(ITEM, TAG, IndexType.STRING, false),
                    new SchemaSpec.Index(ITEM, TIME, IndexType.LONG, false)),
            List.of(new EdgeOrder(EVENT, TIME)));

    private final GraphTraversalSource g = new GraphTraversalSource(EmptyGraph.instance());
    private final RandomGenerator random = new SplittableRandom(1);
    private long time = 1L << 40;

    /** Returns the request that creates one batch of vertices. It may be sent again. */
    RequestMessage createLoadRequest(int batchIndex) {
        GraphTraversal<?, ?> traversal =
                g.with("idempotencyKey", "batch" + batchIndex).inject(0);
        for (int offset = 0; offset < VERTICES_PER_LOAD_REQUEST; offset++) {
            int index = batchIndex * VERTICES_PER_LOAD_REQUEST + offset;
            traversal = traversal
                    .addV(index % 4 == 0 ? "other" : ITEM)
                    .property(T.id, toId(index))
                    .property(NAME, NAME + index)
                    .property(FLAG, index % 10 == 5)
                    .property(WEIGHT, index / 7.0);
        }
        return createRequest(traversal.count());
    }

    RequestMessage drawRequest() {
        time++;
        int percentile = random.nextInt(100);
        if (percentile < 3) {
            return createBuilder(Tokens.OPS_EVAL, "g.V(start).out().has('flag', true).limit(5).valueMap('name')")
                    .addArg(Tokens.ARGS_BINDINGS, Map.of("start", drawId()))
                    .create();
        }
        return createRequest(percentile < 13 ? drawSearch() : percentile < 40 ? drawWrite() : drawRead());
    }

    private GraphTraversal<?, ?> drawWrite() {
        Object sourceId = toId(random.nextInt(VERTEX_COUNT));
        GraphTraversal<?, ?> write = switch (random.nextInt(6)) {
            case 0 -> g.V(sourceId).property(Cardinality.single, TAG, drawTag()).property(TIME, time);
            case 1, 2 ->
                g.V(sourceId)
                        .property(Cardinality.single, TIME, time)
                        .mergeE(Map.of(T.label, drawLink(), Direction.OUT, sourceId, Direction.IN, drawId()));
            case 3 ->
                g.mergeV(Map.of(T.label, ITEM, NAME, NAME + (random.nextBoolean() ? time : drawIndex())))
                        .option(
                                Merge.onCreate,
                                Map.of(random.nextBoolean() ? T.id : TIME, time, TAG, drawTag(), FLAG, false))
                        .addE(drawLink())
                        .to(__.V(sourceId));
            default ->
                g.V(sourceId)
                        .property(Cardinality.single, TIME, time)
                        .addE(EVENT)
                        .to(__.V(drawId()))
                        .property(
                                WEIGHT,
                                random.nextBoolean() ? (Object) random.nextDouble() : (Object) random.nextLong(1_000))
                        .property(TIME, time);
        };
        return random.nextInt(4) == 0 ? write.id() : write.count();
    }

    private GraphTraversal<?, ?> drawSearch() {
        long startTime = time - random.nextInt(2_000);
        return appendProjection(
                switch (random.nextInt(4)) {
                    case 0 -> g.V().has(ITEM, NAME, NAME + drawIndex());
                    case 1 -> g.V().has(ITEM, TAG, drawTag());
                    case 2 ->
                        g.V().has(ITEM, TIME, P.between(startTime, startTime + 100))
                                .limit(drawLimit());
                    default -> g.V().has(ITEM, TIME, P.gte(startTime)).limit(drawLimit());
                });
    }

    private GraphTraversal<?, ?> drawRead() {
        GraphTraversal<?, Vertex> start = g.V(drawId());
        return switch (random.nextInt(10)) {
            case 0, 1 -> appendProjection(start.local(__.out(LINKS).limit(drawLimit())));
            case 2, 3, 4 ->
                appendProjection(appendTwoHops(start, drawLimit()).dedup().has(FLAG, true));
            case 5 ->
                appendProjection(
                        appendTwoHops(appendTwoHops(start, 3), 2).dedup().limit(drawLimit()));
            case 6 ->
                start.outE(EVENT)
                        .has(TIME, P.gte(time - random.nextInt(50_000)))
                        .limit(drawLimit())
                        .values(WEIGHT)
                        .fold()
                        .project("count", "sum")
                        .by(__.count(Scope.local))
                        .by(__.sum(Scope.local));
            case 7 ->
                appendProjection(start.inE(EVENT).order().by(TIME, Order.desc).limit(drawLimit()));
            case 8 -> appendProjection(start.both(drawLink()).limit(drawLimit()).hasLabel(ITEM));
            default ->
                start.repeat(__.local(__.both().limit(3)).simplePath())
                        .times(2)
                        .limit(5)
                        .path()
                        .by(T.id);
        };
    }

    private static GraphTraversal<?, Vertex> appendTwoHops(GraphTraversal<?, Vertex> traversal, int limit) {
        return traversal.local(__.out(LINKS).limit(limit)).local(__.in(LINKS).limit(limit));
    }

    private GraphTraversal<?, ?> appendProjection(GraphTraversal<?, ?> traversal) {
        return switch (random.nextInt(4)) {
            case 0 -> traversal.id();
            case 1 -> traversal.count();
            case 2 -> traversal.valueMap();
            default -> traversal.elementMap();
        };
    }

    /** Low indexes are far more frequent, so that some adjacency lists grow long and some keys are contended. */
    private int drawIndex() {
        return (int) (VERTEX_COUNT * Math.pow(random.nextDouble(), 3));
    }

    private Object drawId() {
        return toId(drawIndex());
    }

    private static Object toId(int index) {
        return index % 3 == 1 ? "vertex" + index : (Object) (index * 1_000L);
    }

    private String drawLink() {
        return LINKS[random.nextInt(LINKS.length)];
    }

    private String drawTag() {
        return TAG + random.nextInt(VERTEX_COUNT);
    }

    private int drawLimit() {
        return random.nextInt(16) == 0 ? 24 : random.nextInt(1, 6);
    }

    private RequestMessage createRequest(GraphTraversal<?, ?> traversal) {
        return createBuilder(Tokens.OPS_BYTECODE, traversal.asAdmin().getBytecode())
                .processor("traversal")
                .create();
    }

    private RequestMessage.Builder createBuilder(String operation, Object gremlin) {
        return RequestMessage.build(operation)
                .overrideRequestId(new UUID(random.nextLong(), random.nextLong()))
                .addArg(Tokens.ARGS_GREMLIN, gremlin)
                .addArg(Tokens.ARGS_ALIASES, Map.of("g", "g"));
    }
}
