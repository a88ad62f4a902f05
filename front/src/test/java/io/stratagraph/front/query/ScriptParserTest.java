package io.stratagraph.front.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.query.GherkinCorpus.Script;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.apache.tinkerpop.gremlin.jsr223.JavaTranslator;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinAntlrToJava;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinQueryParser;
import org.apache.tinkerpop.gremlin.language.grammar.VariableResolver;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.GValueReductionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptParserTest {
    private static final GraphTraversalSource G = EmptyGraph.instance().traversal();
    /** Needs a GraphComputer or a file, has a value that differs between two parses, or prints differently. */
    private static final Pattern NOT_COMPARABLE = Pattern.compile(
            "\\b(io|pageRank|peerPressure|connectedComponent|shortestPath)\\(|VertexProgramStrategy|[rR]egex\\(|(UUID|[dD]ate[tT]ime)\\(\\)");

    @Test
    void buildsTheSameTraversalsAsTinkerPopsParser() {
        List<String> differences = new ArrayList<>();
        int comparedCount = 0;
        for (Script script : GherkinCorpus.SCRIPTS) {
            String expected = NOT_COMPARABLE.matcher(script.text()).find() ? null : describeWithAntlr(script);
            if (expected != null) {
                comparedCount++;
                String actual = describeWithScriptParser(script);
                if (!actual.equals(expected)) {
                    differences.add("%n%s%n  expected %s%n  actual   %s".formatted(script.text(), expected, actual));
                }
            }
        }
        assertThat(differences).isEmpty();
        assertThat(comparedCount).isGreaterThan(2_000);
    }

    private static String describeWithAntlr(Script script) {
        try {
            var visitor = new GremlinAntlrToJava(G, new VariableResolver.DirectVariableResolver(script.bindings()));
            return describeTraversal((Traversal<?, ?>) GremlinQueryParser.parse(script.text(), visitor));
        } catch (RuntimeException invalidOnPurpose) {
            return null;
        }
    }

    private static String describeWithScriptParser(Script script) {
        try {
            List<Bytecode> parsed = new ArrayList<>();
            Query.fromScript(script.text(), script.bindings()).evaluate(new StatementEvaluator() {
                @Override
                public Object evaluateArgument(Statement statement) {
                    throw new UnsupportedOperationException();
                }

                @Override
                public void evaluateStatement(Statement statement, boolean last) {
                    parsed.add(statement.bytecode());
                }
            });
            return describeTraversal(JavaTranslator.of(G).translate(parsed.getLast()));
        } catch (RuntimeException e) {
            return e.toString();
        }
    }

    /** Sorts the characters, because sets and maps print in no fixed order. */
    private static String describeTraversal(Traversal<?, ?> traversal) {
        TraversalHelper.applyTraversalRecursively(GValueReductionStrategy.instance()::apply, traversal.asAdmin());
        String text = traversal.toString().replaceAll("@\\p{XDigit}+", "");
        return text.contains("{") || text.contains("Inject") || text.contains("Constant")
                ? text.chars()
                        .sorted()
                        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                        .toString()
                : text;
    }

    @Test
    void keepsTheTypesOfLiterals() {
        Object[] values = parseScript(
                        "g.inject(1, 3000000000, 1b, 1s, 1L, 1n, 1.5, 1.5f, 1e3, 0x1F, -017, 1_000, 'a\\'\\n', 1..3)")
                .getStepInstructions()
                .getFirst()
                .getArguments();
        assertThat(values)
                .containsExactly(
                        1,
                        3_000_000_000L,
                        (byte) 1,
                        (short) 1,
                        1L,
                        BigInteger.ONE,
                        1.5,
                        1.5f,
                        1e3,
                        31,
                        -15,
                        1_000,
                        "a'\n",
                        List.of(1, 2, 3));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '"', textBlock = """
            g.V().none() => g.V().discard()
            g.V().iterate() => g.V().discard()
            g.V().store('x').by('name').out() => g.V().local(aggregate('x').by('name')).out()
            g.V().aggregate(local, 'x') => g.V().local(aggregate('x'))
            g.V().aggregate(global, 'x').by('name') => g.V().aggregate('x').by('name')
            g.V().has('age', is(gt(3))) => g.V().filter(values('age').is(gt(3)))
            g.with('batchSize', 1).V() => g.V()
            """)
    void rewritesToOneDialect(String script, String expected) {
        assertThat(parseScript(script)).isEqualTo(parseScript(expected));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '"', textBlock = """
            System.exit(0) => not Groovy
            g.V().map{it.get()} => line 1, column 10
            g.io('/tmp/graph.xml').read() => reads or writes no files
            g.V().addStep(1) => unknown step addStep()
            g.withComputer().V() => g.withComputer() is not supported
            g.withStrategies(ProcessBuilder).V() => not a supported strategy
            g.withStrategies(HaltedTraverserStrategy(haltedTraverserFactory: 'java.lang.Runtime')).V() => unsupported class
            g.V(missing) => no binding or constant is named missing
            g.inject(1..2000000) => items in range literals
            g.inject(1e999999m) => digits in a number
            g.V().where(g.V()) => must be anonymous
            g.tx().commit(); g.V() => the last
            """)
    void refusesWithReason(String script, String expectedReason) {
        assertThatThrownBy(() -> parseScript(script))
                .hasMessageStartingWith("INVALID_REQUEST: ")
                .hasMessageContaining(expectedReason);
    }

    @Test
    void refusesDeepNestingAndLongChains() {
        assertThatThrownBy(() -> parseScript("g.inject(" + "[".repeat(100_000))).hasMessageContaining("nesting levels");
        assertThatThrownBy(() -> parseScript("g.V()" + ".not(out()".repeat(100_000)))
                .hasMessageContaining("nesting levels");
        assertThatThrownBy(() -> parseScript("g.V()" + ".out()".repeat(100_000)))
                .hasMessageContaining("steps");
    }

    @Test
    void describesShapeWithoutValues() {
        assertThat(Query.fromScript(
                                "g.V('id').has('email', 'secret').where(out('x').has('n', gt(5))).by(T.id)", Map.of())
                        .describeShape())
                .isEqualTo("g.V(?).has(?,?).where(__.out(?).has(?,gt(?))).by(id)");
    }

    @Test
    void mutatedScriptsParseOrFailAsInvalid() {
        Random random = new Random(1);
        for (int round = 0; round < 200_000; round++) {
            Script script = GherkinCorpus.SCRIPTS.get(random.nextInt(GherkinCorpus.SCRIPTS.size()));
            StringBuilder text = new StringBuilder(script.text());
            String donor = GherkinCorpus.SCRIPTS
                            .get(random.nextInt(GherkinCorpus.SCRIPTS.size()))
                            .text() + "\\{}-+:;..0x";
            for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
                int start = random.nextInt(text.length() + 1);
                int donorStart = random.nextInt(donor.length());
                text.replace(
                        start,
                        start + random.nextInt(6),
                        donor.substring(donorStart, Math.min(donor.length(), donorStart + random.nextInt(8))));
            }
            try {
                Query.fromScript(text.toString(), script.bindings());
            } catch (StratagraphException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
            } catch (RuntimeException e) {
                throw new AssertionError("Unexpected failure of script " + text, e);
            }
        }
    }

    private static Bytecode parseScript(String script) {
        return Query.fromScript(script, Map.of()).getPlainTraversal();
    }
}
