package io.stratagraph.front.server.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.query.language.Predicates;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.language.SuspectMap;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.SubgraphStrategy;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DriverArgumentCheckTest {
    private static final String JAVASCRIPT = "app Gremlin-Javascript.3.7.4";
    private static final String PYTHON = "app Gremlin-Python.3.8.1";
    private static final String GO = "app Gremlin-Go.3.8.1";
    private static final String DOTNET = "app gremlin-dotnet.3.8.1";

    /** What the JavaScript driver sends for {@code toLong(5)} over GraphBinary, or inside a plain object. */
    private static final Map<Object, Object> LONG_MAP = Map.of("value", "5");

    private final GraphTraversalSource g = AnonymousTraversalSource.traversal().with(EmptyGraph.instance());

    private static void checkRequest(String userAgent, Object gremlin, Map<String, ?> bindings) {
        checkRequest(false, userAgent, gremlin, bindings);
    }

    private static void checkBinaryRequest(String userAgent, Object gremlin, Map<String, ?> bindings) {
        checkRequest(true, userAgent, gremlin, bindings);
    }

    private static void checkRequest(boolean isBinary, String userAgent, Object gremlin, Map<String, ?> bindings) {
        DriverArgumentCheck.checkArguments(
                Map.of("gremlin", gremlin, "bindings", bindings),
                DriverProfile.fromUserAgent(userAgent, true),
                isBinary);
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
    @ValueSource(strings = {"g.mergeV([:]).option(onMatch, [a: 1])", "g.mergeE([:])", "g.inject(1).local(mergeV([:]))"})
    void refusesAnEmptyMatchInTheBytecodeOfEveryJavaScriptDriver(String script) {
        for (String userAgent : List.of(JAVASCRIPT, "app Gremlin-Javascript.3.8.2")) {
            for (boolean isBinary : List.of(false, true)) {
                Bytecode bytecode = Query.parseTraversal(script, Map.of());
                checkRequest(isBinary, userAgent, bytecode, Map.of());

                assertThatThrownBy(() -> Query.fromBytecode(bytecode), "userAgent=%s isBinary=%s", userAgent, isBinary)
                        .hasMessageContaining("is empty, and would select every element");
            }
        }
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
    void refusesADecimalOfDotNetThatMayHaveOverflowed() {
        // What the driver sends for 200m / 3.
        BigDecimal amount = new BigDecimal("-12.561495847597670926877283669");
        BaseConfiguration options = new BaseConfiguration();
        options.setProperty("vertices", __.has("amount", amount).asAdmin().getBytecode());
        Bytecode filtered = new Bytecode();
        filtered.addSource("withStrategies", new TraversalStrategyProxy<>(SubgraphStrategy.class, options));
        Bytecode bound = new Bytecode();
        bound.addStep("inject", new Bytecode.Binding<>("amount", amount));
        for (Bytecode bytecode : List.of(
                g.addV().property("amount", amount).asAdmin().getBytecode(),
                g.mergeV(Map.of("amount", amount)).asAdmin().getBytecode(),
                g.V().where(__.has("amount", P.between(BigDecimal.ONE, amount)))
                        .asAdmin()
                        .getBytecode(),
                g.inject(List.of(Map.of(amount, 1))).asAdmin().getBytecode(),
                g.withSack(amount).V().asAdmin().getBytecode(),
                filtered,
                bound)) {
            assertThatThrownBy(() -> checkBinaryRequest(DOTNET, bytecode, Map.of()), "%s", bytecode)
                    .hasMessageContaining("decimal.Round()");
            checkRequest(DOTNET, bytecode, Map.of());
            checkBinaryRequest(GO, bytecode, Map.of());
        }
        assertThatThrownBy(() -> checkBinaryRequest(DOTNET, "g.inject(amount)", Map.of("amount", amount)))
                .hasMessageContaining("decimal.Round()");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "19.99", "-66.666666666666666667", "1234567.500000000000000000"})
    void acceptsADecimalOfDotNetWithFewSignificantDigits(BigDecimal amount) {
        assertThatCode(() -> checkBinaryRequest(DOTNET, "g.inject(amount)", Map.of("amount", amount)))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"within", "without"})
    void refusesASetOfDotNetThatArrivesAsOneMember(String name) {
        for (Object members : List.of(List.of("a", "b"), Set.of("a", "b"))) {
            P<?> predicate = Predicates.create(name, List.of(List.of(members)));
            for (P<?> nested :
                    List.of(predicate, P.not(predicate), Predicates.create("or", List.of(P.eq(1), predicate)))) {
                Bytecode bytecode =
                        g.V().where(__.has("name", nested)).asAdmin().getBytecode();
                assertThatThrownBy(() -> checkRequest(DOTNET, bytecode, Map.of()))
                        .hasMessageContaining("ToList()");
                checkBinaryRequest(DOTNET, bytecode, Map.of());
                checkRequest(GO, bytecode, Map.of());
            }
            checkRequest(
                    DOTNET,
                    g.V().has("name", Predicates.create(name, List.of(members)))
                            .asAdmin()
                            .getBytecode(),
                    Map.of());
        }
    }

    @Test
    void keepsTheFingerprintsOfAWriteWithAnEmptyMapOfJavaScript() {
        String script = "g.inject(rows).unfold().addV()";
        Map<String, ?> bindings = Map.of("rows", List.of(Map.of("tags", Map.of())));
        Map<String, ?> marked = Map.of("rows", List.of(Map.of("tags", SuspectMap.PLACEHOLDER)));

        assertThat(Query.fromScript(script, marked).computeFingerprints())
                .isEqualTo(Query.fromScript(script, bindings).computeFingerprints());
    }

    @Test
    void refusesALongOfJavaScriptInAnInputOfBytecode() {
        for (Traversal<?, ?> traversal : List.<Traversal<?, ?>>of(
                g.withSideEffect("amount", Map.of("cents", LONG_MAP)).V(),
                g.inject(List.of(Map.of("ids", List.of(LONG_MAP)))),
                g.mergeV(Map.of("cents", LONG_MAP)),
                g.addV().property("amount", Map.of("cents", LONG_MAP)),
                g.withSack(Map.of("cents", LONG_MAP)).V())) {
            assertThatThrownBy(() -> checkTraversal(traversal), "%s", traversal)
                    .hasMessageContaining("the JavaScript driver sends");
        }
    }

    @Test
    void refusesTheMapOfALongOutsideAnotherMapOnlyOverGraphBinary() {
        for (Object gremlin : List.of(
                g.withSideEffect("amount", LONG_MAP).V().asAdmin().getBytecode(),
                g.withSack(LONG_MAP).V().asAdmin().getBytecode(),
                g.inject(List.of(LONG_MAP)).unfold().mergeV().asAdmin().getBytecode(),
                "g.mergeV([:]).option(onMatch, update)")) {
            Map<String, ?> bindings = Map.of("update", LONG_MAP);
            assertThatThrownBy(() -> checkBinaryRequest(JAVASCRIPT, gremlin, bindings), "%s", gremlin)
                    .hasMessageContaining("sends toLong()");
            assertThatCode(() -> checkRequest(JAVASCRIPT, gremlin, bindings)).doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void acceptsARowOfJavaScriptWithOnlyDigitsUnderTheKeyValue() {
        assertThatCode(() -> checkBinaryRequest(
                        JAVASCRIPT, "g.inject(rows).unfold().mergeV()", Map.of("rows", List.of(LONG_MAP))))
                .doesNotThrowAnyException();
    }

    @Test
    void refusesADurationOfPythonOnlyOverGraphBinary() {
        Duration term = Duration.ofHours(1);
        for (Object gremlin : List.of(
                g.addV().property("term", term).asAdmin().getBytecode(),
                g.V().where(__.has("term", P.not(P.within(term)))).asAdmin().getBytecode(),
                g.inject(List.of(Map.of("term", term))).asAdmin().getBytecode(),
                g.withSack(term).V().asAdmin().getBytecode(),
                createSingleValueUpdate(term),
                "g.inject(term)")) {
            Map<String, ?> bindings = Map.of("term", term);
            assertThatThrownBy(() -> checkBinaryRequest(PYTHON, gremlin, bindings), "%s", gremlin)
                    .hasMessageContaining("total_seconds()");
            checkRequest(PYTHON, gremlin, bindings);
            checkBinaryRequest(GO, gremlin, bindings);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {GO, "app gremlin-dotnet.3.7.4"})
    void refusesAnUnsignedByteAbove127(String userAgent) {
        byte risk = (byte) 200;
        for (Object gremlin : List.of(
                g.addV().property("risk", risk).asAdmin().getBytecode(),
                g.V().has("risk", P.gt(risk)).asAdmin().getBytecode(),
                g.V().has("risk", P.within(risk, (byte) 1)).asAdmin().getBytecode(),
                g.mergeV(Map.of("risk", risk)).asAdmin().getBytecode(),
                g.inject(List.of(Map.of("risk", risk))).asAdmin().getBytecode(),
                g.inject(List.of(List.of("name", risk))).asAdmin().getBytecode(),
                createSingleValueUpdate(risk),
                "g.inject(risk)")) {
            Map<String, ?> bindings = Map.of("risk", risk);
            assertThatThrownBy(() -> checkBinaryRequest(userAgent, gremlin, bindings), "%s", gremlin)
                    .hasMessageContainingAll("byte 200", "int16");
            checkBinaryRequest(DOTNET, gremlin, bindings);
        }
    }

    @Test
    void acceptsASmallByteOrAByteSliceOfGo() {
        List<Byte> digest = List.of((byte) 200, (byte) 1);
        Bytecode bytecode = g.V().has("digest", P.eq(digest))
                .property("risk", (byte) 127)
                .property("digest", digest)
                .asAdmin()
                .getBytecode();

        assertThatCode(() -> checkBinaryRequest(GO, bytecode, Map.of())).doesNotThrowAnyException();
    }

    private Bytecode createSingleValueUpdate(Object value) {
        return g.mergeV(Map.of("name", "a"))
                .option(Merge.onMatch, Map.of("key", Cardinality.single(value)))
                .asAdmin()
                .getBytecode();
    }

    @Test
    void refusesASetOfJavaScriptThatArrivesAsOneMember() {
        assertThatThrownBy(() -> checkTraversal(
                        g.V().has("name", P.without(List.of(Set.of("kept")))).drop()))
                .hasMessageContaining("sends a Set in within() or without() as one member");
        checkTraversal(g.V().has("tags", P.within(List.of(List.of("a")))));
        checkTraversal(g.V().has("tags", P.within(List.of(Set.of("a"), Set.of("b")))));
    }

    @Test
    void refusesTheMapsThatJavaScriptSendsForBinaryValues() {
        for (Object digest : List.of(
                Map.of("type", "Buffer", "data", List.of(1, 200)),
                Map.of("0", 1, "1", 200),
                Map.of("0", -2, "1", 300.5))) {
            assertThatThrownBy(() -> checkTraversal(g.addV().property("digest", digest)))
                    .hasMessageContaining("Uint8Array");
        }
        for (Object counts : List.of(Map.of(0, 1, 1, 200), Map.of("0", 1, "1", "256"), Map.of("0", 1, "2", 200))) {
            assertThatCode(() -> checkTraversal(g.addV().property("counts", counts)))
                    .doesNotThrowAnyException();
        }
    }
}
