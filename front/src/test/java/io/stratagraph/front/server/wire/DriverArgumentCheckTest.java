package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.commons.configuration2.BaseConfiguration;
import org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.OptionsStrategy;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DriverArgumentCheckTest {
    private static final String JAVASCRIPT = "app Gremlin-Javascript.3.7.4";
    private static final String GO = "app Gremlin-Go.3.8.1";
    private static final String DOTNET = "app gremlin-dotnet.3.8.1";

    /** What the JavaScript driver sends for a {@code Set}. */
    private static final Map<Object, Object> EMPTY_MAP = Map.of();

    private static final Map<String, Object> ROW = Map.of("tags", EMPTY_MAP);

    private final GraphTraversalSource g = AnonymousTraversalSource.traversal().with(EmptyGraph.instance());

    private static void checkRequest(String userAgent, Object gremlin, Map<String, ?> bindings) {
        DriverArgumentCheck.checkRequest(
                new WireRequest(new UUID(0, 1), "eval", Map.of("gremlin", gremlin, "bindings", bindings), 0),
                GraphSonFormat.TYPED,
                DriverProfile.fromUserAgent(userAgent, true));
    }

    private static void checkTraversal(Traversal<?, ?> traversal) {
        checkRequest(JAVASCRIPT, traversal.asAdmin().getBytecode(), Map.of());
    }

    /** Checks a write with one {@code OptionsStrategy} for each of {@code strategies}, which lists its option names. */
    private static void checkOptions(String userAgent, List<List<String>> strategies) {
        Bytecode write = new Bytecode();
        for (List<String> names : strategies) {
            BaseConfiguration options = new BaseConfiguration();
            names.forEach(name -> options.setProperty(name, "snapshot"));
            write.addSource("withStrategies", new TraversalStrategyProxy<>(OptionsStrategy.class, options));
        }
        write.addStep("addV");
        checkRequest(userAgent, write, Map.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"idempotencyKey", "isolation"})
    void refusesAnOptionThatGoOrDotNetMayShareWithOtherRequests(String name) {
        assertThatThrownBy(() -> checkOptions(GO, List.of(List.of(name, "userAgent"))))
                .hasMessageContaining("must be the only option");
        assertThatThrownBy(() -> checkOptions(DOTNET, List.of(List.of("userAgent", name))))
                .hasMessageContaining("must be the first option");
        assertThatCode(() -> {
                    checkOptions(GO, List.of(List.of("userAgent", "batchSize"), List.of(name)));
                    checkOptions(DOTNET, List.of(List.of(name, "userAgent")));
                })
                .doesNotThrowAnyException();
    }

    @Test
    void refusesASetOfJavaScriptInABinding() {
        Map.of(
                        "g.V().not(hasId(value)).drop()", EMPTY_MAP,
                        "g.V().has('name', without(value)).mergeV()", EMPTY_MAP,
                        "g.addV().property('tags', value)", EMPTY_MAP,
                        "g.mergeV([:]).option(Merge.onMatch, value)", ROW,
                        "g.inject(value).unfold().as('row').addV().property(T.id, 1).property('tags', select('row').select('tags'))",
                                List.of(ROW))
                .forEach((script, value) -> assertThatThrownBy(
                                () -> checkRequest(JAVASCRIPT, script, Map.of("value", value)), "%s", script)
                        .hasMessageContaining("sends a Set as an empty map"));
    }

    @Test
    void refusesASetOrALongOfJavaScriptInAnInputOfBytecode() {
        for (Traversal<?, ?> traversal : List.<Traversal<?, ?>>of(
                g.inject(EMPTY_MAP).unfold(),
                g.inject(List.of(ROW))
                        .unfold()
                        .as("row")
                        .addV()
                        .property("tags", __.select("row").select("tags")),
                g.withSideEffect("keep", EMPTY_MAP).V().where(P.without("keep")),
                g.withSideEffect("amount", Map.of("value", "5")).V(),
                g.withSack(Map.of("value", "5")).V())) {
            assertThatThrownBy(() -> checkTraversal(traversal), "%s", traversal)
                    .hasMessageContaining("the JavaScript driver sends");
        }
    }

    @Test
    void acceptsAnEmptyMapOfProperties() {
        assertThatCode(() -> {
                    checkRequest(JAVASCRIPT, "g.mergeV( value ).option(onMatch, value)", Map.of("value", EMPTY_MAP));
                    checkRequest(JAVASCRIPT, "g.addV().property(value)", Map.of("value", EMPTY_MAP));
                    checkRequest(
                            JAVASCRIPT,
                            "g.inject(rows).unfold().mergeV([:]).option(onMatch, __.select('tags'))",
                            Map.of("rows", List.of(ROW)));
                    checkTraversal(
                            g.inject(List.of(ROW)).unfold().mergeV(EMPTY_MAP).option(Merge.onMatch, __.select("tags")));
                    checkRequest(
                            JAVASCRIPT,
                            "g.withSack(value).addV().property('a', [:]).constant(value)",
                            Map.of("value", EMPTY_MAP, "unused", EMPTY_MAP));
                    checkTraversal(
                            g.inject(List.of(ROW)).unfold().select("tags").unfold());
                    checkTraversal(g.withSideEffect("counts", EMPTY_MAP)
                            .V()
                            .groupCount("counts")
                            .cap("counts"));
                    checkTraversal(g.withSack(EMPTY_MAP).V().constant(EMPTY_MAP));
                })
                .doesNotThrowAnyException();
    }
}
