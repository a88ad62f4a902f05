package io.stratagraph.verification.differential;

import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;

/**
 * Generates one write whose searches have several pages, on a graph of equal groups. Which elements a limit selects is undefined, but
 * the result and the {@linkplain #summarizeGraph summary} of the graph are the same for all of them.
 */
@SuppressWarnings({"rawtypes", "unchecked"})
final class PagedWriteGenerator {
    static final int VARIANT_COUNT = 6;
    private static final int GROUP_COUNT = 1_500;

    private PagedWriteGenerator() {}

    /** Each group has three accounts, and three edges from one hub. */
    static GraphTraversal<?, ?> createGraph(GraphTraversalSource g) {
        return ((GraphTraversal) g.addV("hub")
                        .property(T.id, "hub")
                        .as("hub")
                        .constant(IntStream.range(0, GROUP_COUNT).boxed().toList())
                        .unfold()
                        .as("index"))
                .addV("group")
                .as("group")
                .union(__.identity(), __.identity(), __.identity())
                .addV("account")
                .property("name", "open")
                .property("age", __.select("index"))
                .addE("knows")
                .to("group")
                .addE("paid")
                .from("hub")
                .to("group")
                .property("time", __.select("index"))
                .property("amount", 0)
                .count();
    }

    static GraphTraversal<?, ?> summarizeGraph(GraphTraversalSource g) {
        return ((GraphTraversal) g.V())
                .union(__.identity(), __.outE())
                .groupCount()
                .by(__.valueMap("name", "amount_total", "amount"));
    }

    static GraphTraversal<?, ?> generateWrite(int variant, RandomData data, GraphTraversalSource g) {
        int count = GROUP_COUNT / 2 + data.nextInt(GROUP_COUNT / 2);
        GraphTraversal accounts = g.V().hasLabel("account");
        GraphTraversal edges = g.V("hub").outE("paid");
        GraphTraversal write = switch (variant) {
            case 0 ->
                WriteGenerator.incrementTotal(accounts.or(__.has("name", "open"), __.has("age", P.lt(count)))
                        .property("name", "closed"));
            case 1 ->
                accounts.has("age", P.gte(0))
                        .limit(count)
                        .sideEffect(__.out().in("knows").property("age", -1).property("name", "closed"));
            case 2 ->
                accounts.has("age", P.gte(0))
                        .limit(count)
                        .sideEffect(__.out().in("knows").drop());
            case 3 ->
                edges.has("amount", 0)
                        .limit(count)
                        .sideEffect(__.inV().inE("paid").property("amount", 1));
            case 4 ->
                WriteGenerator.incrementTotal(
                        edges.has("amount", 0).inV().sideEffect(__.inE("paid").property("amount", 1)));
            default ->
                edges.has("time", P.lt(count))
                        .order()
                        .by("time", data.nextOrder())
                        .limit(count)
                        .sideEffect(__.inV().inE("paid").property("time", GROUP_COUNT))
                        .property("amount", 1);
        };
        return write.count();
    }
}
