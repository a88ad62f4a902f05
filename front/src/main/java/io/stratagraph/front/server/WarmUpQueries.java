package io.stratagraph.front.server;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;

/** Requests with the common steps, as a driver encodes them. Each does little work on any graph. */
final class WarmUpQueries {
    private static final String LABEL = "warm_up";
    private static final String KEY = "warm_up";

    private static final Map<IndexType, P<?>> SEARCH_PREDICATES =
            Map.of(IndexType.STRING, P.eq(KEY), IndexType.LONG, P.gte(0L), IndexType.DOUBLE, P.gte(0.0));

    private WarmUpQueries() {}

    static byte[] encodeSample(int vertexCount) {
        return encodeRequest(Tokens.OPS_EVAL, "g.V().limit(%d).id()".formatted(vertexCount), Map.of());
    }

    /** The vertices need not exist. */
    static List<byte[]> encodeQueries(Object vertexId, Object otherId) {
        GraphTraversalSource g = new GraphTraversalSource(EmptyGraph.instance());
        List<GraphTraversal<?, ?>> traversals = List.of(
                g.V(vertexId).local(__.out().limit(10)).elementMap(),
                g.V(vertexId)
                        .local(__.out().limit(10))
                        .local(__.in().limit(10))
                        .dedup()
                        .has(KEY, true)
                        .count(),
                g.V(vertexId)
                        .local(__.in().limit(5))
                        .local(__.out().limit(5))
                        .dedup()
                        .limit(20)
                        .id(),
                g.V(vertexId)
                        .repeat(__.local(__.both().limit(3)).simplePath())
                        .times(2)
                        .limit(5)
                        .path()
                        .by(T.id),
                g.V(vertexId)
                        .outE(LABEL)
                        .has(KEY, P.gt(1L))
                        .limit(10)
                        .values(KEY)
                        .fold()
                        .project("count", "sum")
                        .by(__.unfold().count())
                        .by(__.unfold().sum()),
                g.V(vertexId).inE(LABEL).order().by(KEY, Order.desc).limit(5).elementMap(),
                g.V(vertexId).inE().limit(5).elementMap(),
                g.V(vertexId)
                        .property(KEY, 1L)
                        .addE(LABEL)
                        .to(__.V(otherId))
                        .property(KEY, 1.5)
                        .id(),
                g.V(vertexId)
                        .mergeE(Map.of(T.label, LABEL, Direction.OUT, vertexId, Direction.IN, otherId))
                        .count(),
                g.mergeV(Map.of(T.id, vertexId))
                        .as("start")
                        .addV(LABEL)
                        .property(KEY, "text")
                        .addE(LABEL)
                        .from("start")
                        .outV()
                        .out(LABEL)
                        .limit(5)
                        .valueMap());
        List<byte[]> requests = new ArrayList<>();
        traversals.forEach(traversal -> requests.add(
                encodeRequest(Tokens.OPS_BYTECODE, traversal.asAdmin().getBytecode(), Map.of())));
        requests.add(encodeRequest(Tokens.OPS_EVAL, "g.V(start).out().limit(5).label()", Map.of("start", vertexId)));
        return requests;
    }

    /** Returns a search for each of a few indexes that differ in their type or uniqueness. */
    static List<byte[]> encodeSearches(Schema schema) {
        GraphTraversalSource g = new GraphTraversalSource(EmptyGraph.instance());
        Map<List<?>, byte[]> searches = new HashMap<>();
        for (IndexDefinition index : schema.indexes()) {
            P<?> predicate = SEARCH_PREDICATES.get(index.type());
            if (predicate != null && !index.isBuilding() && !index.isDropping()) {
                Bytecode search = (index.label().isEmpty()
                                ? g.V().has(index.property(), predicate)
                                : g.V().has(index.label(), index.property(), predicate))
                        .limit(20)
                        .id()
                        .asAdmin()
                        .getBytecode();
                searches.put(
                        List.of(index.type(), index.unique()), encodeRequest(Tokens.OPS_BYTECODE, search, Map.of()));
            }
        }
        return List.copyOf(searches.values());
    }

    private static byte[] encodeRequest(String operation, Object gremlin, Map<String, Object> bindings) {
        RequestMessage request = RequestMessage.build(operation)
                .addArg(Tokens.ARGS_GREMLIN, gremlin)
                .addArg(Tokens.ARGS_ALIASES, Map.of("g", "g"))
                .addArg(Tokens.ARGS_BINDINGS, bindings)
                .create();
        try {
            return ByteBufUtil.getBytes(new GraphBinaryMessageSerializerV1()
                    .serializeRequestAsBinary(request, new UnpooledByteBufAllocator(false)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
