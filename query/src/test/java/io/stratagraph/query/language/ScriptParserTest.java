package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.GherkinCorpus.Script;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptParserTest {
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
            g.inject(.5, -.5f, +.2_5m, .5e-1, [.5: .5]) => g.inject(0.5, -0.5f, 0.25m, 0.05, [0.5: 0.5])
            g.V().has('risk', between(.1,.9)) => g.V().has('risk', between(0.1, 0.9))
            g.inject(0xABi, 0e9, 0.0f) => g.inject(171, 0.0, 0f)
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
            g.V().has('zip', regex('^\\d+$')) => column 26: the string has an invalid escape sequence
            g.inject('CORP\\admin') => invalid escape sequence
            g.inject(0xAB) => is ambiguous
            g.inject(010n) => is ambiguous
            g.inject(1e60f) => out of the range
            g.inject(1e400) => out of the range
            g.inject(-0.1e-400) => out of the range
            g.inject(UUID('1-1-1-1-1')) => groups of 8
            g.inject(g.addV().next()).explain() => explain() would run
            g.inject(089) => the number is malformed
            g.inject(datetime('2025-02-30T00:00:00Z')) => FEBRUARY 30
            g.V().has('risk', neq(1, 2)) => neq() takes one value
            g.V().has('risk', gt(values('limit'))) => runs no traversal
            'a' g.V() => a statement starts with g
            g.V().next(3000000000) => next() takes a 32-bit integer
            g.addV('x'); g.V().count() => statement 1 of the script writes
            g.V().iterate(); g.V().sideEffect(drop()); g.V() => statement 2 of the script writes
            g.V('blocked').fail(); g.addV('x') => end it with iterate()
            """)
    void refusesWithReason(String script, String expectedReason) {
        assertThatThrownBy(() -> parseScript(script))
                .hasMessageStartingWith("INVALID_REQUEST: ")
                .hasMessageContaining(expectedReason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(); g.addV('x')",
                "g.V().drop().iterate(); g.addV('x')",
                "g.addV('x'); g.tx().commit()",
                "g.addV('x').property('n', g.V().count().next()); g.tx().commit()",
                "g.addV('x').property('n', g.V().count().next()); ''"
            })
    void runsTheLastTraversalWhateverFollowsIt(String script) {
        assertThat(StatementRecorder.recordResultStatement(script, Map.of())
                        .bytecode()
                        .toString())
                .contains("addV(x)");
    }

    @Test
    void refusesACharacterThatIsASurrogate() {
        assertThatThrownBy(() -> Query.fromScript("g.addV().property('c', [c])", Map.of("c", Character.MIN_SURROGATE)))
                .hasMessageContainingAll("INVALID_REQUEST", "surrogate");
    }

    @Test
    void endsCommentsAndCountsLinesAtEveryLineEnd() {
        assertThat(parseScript("g.V() // all\r.hasLabel('a').drop()"))
                .isEqualTo(parseScript("g.V().hasLabel('a').drop()"));
        assertThatThrownBy(() -> parseScript("g\r.V()\r\n.out()\n.?")).hasMessageContaining("line 4, column 2");
    }

    @Test
    void refusesABindingOnlyWhereItCouldBeTheConstantOfItsName() {
        Map<String, Object> bindings = Map.of("id", "a1", "label", "account", "key", "risk", "value", 1);
        assertThat(Query.fromScript(
                                "g.V(id).has(label, key, value).property(key, value).group().by(T.id).by(label())",
                                bindings)
                        .getStatements()
                        .getFirst()
                        .bytecode())
                .isEqualTo(parseScript(
                        "g.V('a1').has('account', 'risk', 1).property('risk', 1).group().by(id).by(label())"));
        for (String script : List.of(
                "g.addV().property(id, id)",
                "g.mergeV([(id): id])",
                "g.V(id).group().by(label)",
                "g.V().has(label, label)")) {
            assertThatThrownBy(() -> Query.fromScript(script, bindings)).hasMessageContaining("rename the binding");
        }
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
        return Query.fromScript(script, Map.of()).getStatements().getFirst().bytecode();
    }
}
