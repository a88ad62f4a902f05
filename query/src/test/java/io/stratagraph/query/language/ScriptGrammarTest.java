package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.query.language.GherkinCorpus.Script;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinAntlrToJava;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinParserException;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinQueryParser;
import org.apache.tinkerpop.gremlin.language.grammar.VariableResolver;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.GValueReductionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Compares the traversals that scripts become with those of TinkerPop's parser: their steps, and the values and types of
 * their arguments. {@code -Dscripts.seed} and {@code -Dscripts.count} select other generated scripts.
 */
@Tag("slow")
class ScriptGrammarTest {
    private static final long SEED = Long.getLong("scripts.seed", 1);
    private static final int SCRIPT_COUNT = Integer.getInteger("scripts.count", 40_000);
    private static final GraphTraversalSource G = EmptyGraph.instance().traversal();

    /**
     * Has a value that differs between two parses; an option, an optimization strategy or a flag of {@code valueMap}, which do not stay in the traversal; or a {@code tail()}
     * for which TinkerPop allocates gigabytes.
     */
    private static final Pattern NOT_COMPARABLE =
            Pattern.compile("(UUID|[dD]ate[tT]ime)\\(\\)|^g\\.with\\(|OptionsStrategy|tail\\([\\w.,]*\\d{10}"
                    + "|valueMap\\(false|withStrategies\\(.*(" + listOptimizationStrategies()
                    + ")");

    /** Scripts that need a GraphComputer or a file or exceed a limit, and those in which TinkerPop truncates or ignores an argument. */
    private static final Pattern INTENDED_REFUSAL = Pattern.compile(
            "has no GraphComputer|VertexProgramStrategy|named (IO|PageRank|PeerPressure|ShortestPath|ConnectedComponent)\\."
                    + "|takes a (32|64)-bit integer|a range takes|exceeds the limit|runs no traversal|not a supported strategy"
                    + "|takes one step label|once per merge step");

    private static final Pattern EMPTY_ID_LIST = Pattern.compile("(?<=\\b[VE]\\()(\\[]|\\{})(?=\\))");

    /** Each refusal is intended only for a script that has the pattern under its message. */
    private static final Map<String, Pattern> REFUSED_INPUTS = Map.of(
            "is empty, and the request writes",
                    Pattern.compile("(?=.*" + EMPTY_ID_LIST + ").*(add[VE]|merge[VE]|property|drop)\\("),
            "is null or an empty binding",
                    Pattern.compile("(?=.*merge[VE]\\(null\\))(.*onMatch|(.*(add[VE]|merge[VE]|property|drop)\\(){2})"),
            "is ambiguous; end a", Pattern.compile("(?i)\\b0(x[\\p{XDigit}_]*b|[\\d_]+n)\\b"));

    /** How TinkerPop's parser describes a number that has overflowed or become zero. */
    private static final Pattern SATURATED_NUMBER = Pattern.compile("(Float|Double):-?(Infinity|0\\.0\\b)");

    /** {@code has(key, traversal)} keeps its meaning of 3.7. In 3.8 it compares with the traversal, and matches nothing. */
    private static final Pattern LEGACY_HAS = Pattern.compile("has\\[\\S*, \\[]\\[");

    /** The position of the zero that later grammars than 3.8.1 let {@code .5} omit. */
    private static final Pattern OMITTED_ZERO = Pattern.compile("(?<=^g\\.inject\\([+-]?)(?=\\.\\d)");

    /** The description of the bytecode of a traversal, or why there is none, and that of its steps. */
    private record Outcome(String description, String steps, boolean hasOrderedAddStep, RuntimeException failure) {
        static Outcome of(Supplier<Traversal<?, ?>> parser) {
            try {
                return describeTraversal(parser.get().asAdmin());
            } catch (RuntimeException failure) {
                return new Outcome(failure.toString(), "", false, failure);
            }
        }
    }

    @Test
    void agreesOnGherkinScripts() {
        assertThat(compareParsers(GherkinCorpus.SCRIPTS)).isGreaterThan(2_000);
    }

    @Test
    void agreesOnEveryOverloadOfTheGrammar() {
        assertThat(compareParsers(generateScripts(new GrammarScriptGenerator(SEED)::generateTraversal)))
                .isGreaterThan(5_000);
    }

    @Test
    void agreesOnNumbersEscapesAndComments() {
        assertThat(compareParsers(generateScripts(new GrammarScriptGenerator(SEED)::generateTokens)))
                .isGreaterThan(5_000);
    }

    private static String listOptimizationStrategies() {
        return AllowedClasses.STRATEGIES.stream()
                .filter(BytecodeNormalizer::isOptimizationHint)
                .map(Class::getSimpleName)
                .collect(Collectors.joining("|"));
    }

    private static List<Script> generateScripts(Supplier<String> generator) {
        return Stream.generate(generator)
                .limit(SCRIPT_COUNT)
                .distinct()
                .map(text -> new Script(text, GrammarScriptGenerator.BINDINGS))
                .toList();
    }

    /** Returns the number of scripts from which both parsers built the same traversal. */
    private static int compareParsers(List<Script> scripts) {
        Map<String, String> differences =
                new TreeMap<>(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
        int equalCount = 0;
        for (Script script : scripts) {
            if (NOT_COMPARABLE.matcher(script.text()).find()) {
                continue;
            }
            Outcome expected = Outcome.of(() -> parseWithAntlr(script));
            Outcome actual = Outcome.of(() -> parseWithScriptParser(script));
            if (!isCompatible(script, expected, actual)) {
                differences.put(
                        script.text(), "%n%s%n  expected %s%n  actual   %s".formatted(script.text(), expected, actual));
            } else if (expected.failure() == null && actual.failure() == null) {
                equalCount++;
            }
        }
        assertThat(differences.values().stream().limit(20))
                .as("The shortest of %d differences with seed=%d", differences.size(), SEED)
                .isEmpty();
        return equalCount;
    }

    private static boolean isCompatible(Script script, Outcome expected, Outcome actual) {
        if (actual.failure() != null) {
            return expected.failure() != null || isIntendedRefusal(script, expected, actual.description());
        }
        // Such a step has no counterpart in TinkerPop. FoldedPropertiesTest checks what it stores.
        if (expected.failure() == null && actual.hasOrderedAddStep()) {
            return expected.description().equals(actual.description());
        }
        // TinkerPop fails on some scripts that its grammar allows, such as 1_0.5.
        return expected.failure() == null
                ? expected.equals(actual)
                        || LEGACY_HAS.matcher(expected.description()).find()
                : !(expected.failure() instanceof GremlinParserException
                        && expected.failure().getCause() == null);
    }

    private static boolean isIntendedRefusal(Script script, Outcome expected, String message) {
        return INTENDED_REFUSAL.matcher(message).find()
                || (message.contains("floating-point type")
                        && SATURATED_NUMBER.matcher(expected.description()).find())
                || REFUSED_INPUTS.entrySet().stream()
                        .anyMatch(refusal -> message.contains(refusal.getKey())
                                && refusal.getValue().matcher(script.text()).find());
    }

    /** An empty list of ids selects nothing, as a list of null does in TinkerPop. */
    private static Traversal<?, ?> parseWithAntlr(Script script) {
        var visitor = new GremlinAntlrToJava(G, new VariableResolver.DirectVariableResolver(script.bindings()));
        String text = EMPTY_ID_LIST.matcher(script.text()).replaceAll("[null]");
        return (Traversal<?, ?>)
                GremlinQueryParser.parse(OMITTED_ZERO.matcher(text).replaceAll("0"), visitor);
    }

    private static Traversal<?, ?> parseWithScriptParser(Script script) {
        return TraversalBuilder.buildTraversal(
                G, StatementRecorder.recordResultStatement(script.text(), script.bindings()));
    }

    /** Sorts the characters of the steps where they may contain a set or a map, which print in no fixed order. */
    private static Outcome describeTraversal(Traversal.Admin<?, ?> traversal) {
        TraversalHelper.applyTraversalRecursively(GValueReductionStrategy.instance()::apply, traversal);
        String arguments = describeValue(traversal.getBytecode());
        String steps =
                traversal.toString().replaceAll("@\\p{XDigit}+|Placeholder", "").replace(", [identity, ties]", "");
        if (arguments.contains("egex(")) {
            return new Outcome(arguments, "", false, null);
        }
        if (TraversalHelper.anyStepRecursively(step -> hasListAmongIds(step.getTraversal()), traversal)) {
            // TinkerPop 3.8.1 unrolls that list, against its later releases, so the nesting of the ids differs.
            steps = steps.replaceAll("[\\[\\]]", "");
        }
        char[] characters = steps.toCharArray();
        if (steps.contains("{") || arguments.contains("Set[")) {
            Arrays.sort(characters);
        }
        return new Outcome(
                arguments, new String(characters), steps.contains(OrderedAddStep.class.getSimpleName()), null);
    }

    private static boolean hasListAmongIds(Traversal.Admin<?, ?> traversal) {
        return traversal.getBytecode().getStepInstructions().stream()
                .anyMatch(step -> step.getOperator().equals("hasId")
                        && step.getArguments().length > 1
                        && Arrays.stream(step.getArguments()).anyMatch(List.class::isInstance));
    }

    private static String describeValue(Object value) {
        return switch (value) {
            case null -> "null";
            case Traversal<?, ?> traversal -> describeValue(traversal.asAdmin().getBytecode());
            case Bytecode bytecode ->
                describeValue(bytecode.getSourceInstructions())
                        + describeValue(bytecode.getStepInstructions().stream()
                                .filter(step ->
                                        Arrays.stream(step.getArguments()).noneMatch(TieBreaker.class::isInstance))
                                .toList());
            case Bytecode.Instruction step -> step.getOperator() + describeValue(Arrays.asList(step.getArguments()));
            case Reducer reducer -> describeValue(reducer.operator());
            case Bytecode.Binding<?> binding -> describeValue(binding.value());
            case ConnectiveP<?> connective -> connective.getPredicateName() + describeValue(connective.getPredicates());
            case NotP<?> negation -> "not(" + describeValue(negation.negate()) + ")";
            case P<?> membership
            when membership.getBiPredicate() instanceof Contains ->
                membership.getPredicateName() + describeValue(new HashSet<>((Collection<?>) membership.getValue()));
            case P<?> predicate -> predicate.getPredicateName() + "(" + describeValue(predicate.getValue()) + ")";
            case Map<?, ?> map -> "Map" + describeValue(List.copyOf(map.entrySet()));
            case Map.Entry<?, ?> entry -> describeValue(entry.getKey()) + "=" + describeValue(entry.getValue());
            case Set<?> set ->
                "Set"
                        + set.stream()
                                .map(ScriptGrammarTest::describeValue)
                                .sorted()
                                .toList();
            case Collection<?> items ->
                items.stream().map(ScriptGrammarTest::describeValue).toList().toString();
            default -> value.getClass().getSimpleName() + ":" + value;
        };
    }
}
