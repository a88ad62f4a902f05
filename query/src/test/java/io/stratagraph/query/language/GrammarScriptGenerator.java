package io.stratagraph.query.language;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.antlr.v4.runtime.atn.ATNState;
import org.antlr.v4.runtime.atn.RuleStopState;
import org.antlr.v4.runtime.atn.RuleTransition;
import org.antlr.v4.runtime.atn.Transition;
import org.apache.tinkerpop.gremlin.language.grammar.GremlinParser;

/**
 * Generates scripts by random walks through the state machine of TinkerPop's parser, so it reaches every overload of
 * every step without a list of them. Numbers, strings and comments are assembled from fragments, and may be malformed.
 */
final class GrammarScriptGenerator {
    static final Map<String, Object> BINDINGS =
            Map.of("anInteger", 2, "aLong", 3L, "aString", "a", "aList", List.of(1, "a"), "aMap", Map.of("a", 1));

    private static final int MAX_TOKEN_COUNT = 40;
    private static final int MAX_RULE_DEPTH = 30;
    private static final List<String> BINDING_NAMES =
            BINDINGS.keySet().stream().sorted().toList();
    private static final List<String> INTEGERS =
            splitWords("0 1 2 3 +2 -1 1_0 010 0x1F 2b 2s 2i 2L 2n 3000000000 99999999999999999999");
    private static final List<String> DECIMALS = splitWords("0.5 0.5f 0.5d 0.5m 1f 1e0 -2.5E-1");
    private static final List<String> STRINGS = splitWords("'a' 'b' \"c\" 'a,b' '\\u0061' '_'");
    private static final List<String> NUMBER_FRAGMENTS = splitWords(
            "0 0 1 7 8 9 00 128 32768 2147483649 9223372036854775808 7777777777777777777777 _ . .. - + 0x 0X e E e- A b B s"
                    + " i l L n f F d m Infinity infinity NaN \u0662");
    private static final List<String> STRING_FRAGMENTS =
            splitWords("\\ \\ \\ \\\\ \\u ' \" a b d n s t u 0 3 4 8 00 0041 + $ // \n \r \r\n \u00e9 \uD83D\uDE00");
    private static final List<String> SEPARATORS = List.of(
            " ", "\t", "\n", "\r", "\r\n", "\f", "\013", "\034", "\u00a0", "\u2028", "//", "//", "/", "/**/", ";",
            ".out()", "'a'");

    /** A step that the modulator can follow. */
    private static final Map<String, List<String>> MODULATED_STEPS = Map.of(
            "by", List.of("order()", "group()", "project('a')"),
            "option", List.of("choose(label())", "mergeV([:])", "mergeE([:])"),
            "from", List.of("addE('a')", "path()"),
            "to", List.of("addE('a')", "path()"),
            "times", List.of("repeat(out())"),
            "with", List.of("valueMap()", "index()", "call('a')"),
            "property", List.of("addV()", "identity()"));

    private final Random random;

    GrammarScriptGenerator(long seed) {
        this.random = new Random(seed);
    }

    /** Returns a traversal with one random source method, start step, step or predicate. */
    String generateTraversal() {
        return switch (random.nextInt(10)) {
            case 0 -> "g." + generateRule(GremlinParser.RULE_traversalSourceSelfMethod) + ".V()";
            case 1 -> "g." + generateRule(GremlinParser.RULE_traversalSourceSpawnMethod);
            case 2, 3 -> "g.V().is(" + generateRule(GremlinParser.RULE_traversalPredicate) + ")";
            default -> {
                String step = generateRule(GremlinParser.RULE_traversalMethod);
                String name = step.substring(0, step.indexOf('('));
                yield "g.V()." + chooseItem(MODULATED_STEPS.getOrDefault(name, List.of("identity()"))) + "." + step;
            }
        };
    }

    /** Returns a traversal with one random number, string, or text between two tokens. */
    String generateTokens() {
        return switch (random.nextInt(5)) {
            case 0, 1 -> "g.inject(" + joinFragments(NUMBER_FRAGMENTS) + ")";
            case 2 -> "g.inject('" + joinFragments(STRING_FRAGMENTS) + "')";
            case 3 -> "g.inject(\"" + joinFragments(STRING_FRAGMENTS) + "\")";
            default ->
                random.nextBoolean()
                        ? "g.V()" + joinFragments(SEPARATORS) + ".count()"
                        : joinFragments(SEPARATORS) + "g.V()";
        };
    }

    private String joinFragments(List<String> fragments) {
        StringBuilder text = new StringBuilder();
        for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
            text.append(chooseItem(fragments));
        }
        return text.toString();
    }

    private String generateRule(int ruleIndex) {
        List<String> tokens = new ArrayList<>();
        while (!tryAppendRule(ruleIndex, 0, tokens)) {
            tokens.clear();
        }
        return String.join("", tokens);
    }

    /** Fails if the text gets too long, or needs a graph to evaluate an argument. */
    private boolean tryAppendRule(int ruleIndex, int depth, List<String> tokens) {
        if (depth > MAX_RULE_DEPTH
                || tokens.size() > MAX_TOKEN_COUNT
                || ruleIndex == GremlinParser.RULE_terminatedTraversal) {
            return false;
        }
        ATNState state = GremlinParser._ATN.ruleToStartState[ruleIndex];
        while (!(state instanceof RuleStopState)) {
            Transition transition = chooseItem(List.of(state.getTransitions()));
            state = transition.target;
            if (transition instanceof RuleTransition call) {
                if (!tryAppendRule(call.ruleIndex, depth + 1, tokens)) {
                    return false;
                }
                state = call.followState;
            } else if (!transition.isEpsilon()) {
                tokens.add(generateToken(chooseItem(transition.label().toList())));
            }
        }
        return true;
    }

    private String generateToken(int tokenType) {
        return switch (tokenType) {
            case GremlinParser.IntegerLiteral -> chooseItem(INTEGERS);
            case GremlinParser.FloatingPointLiteral -> chooseItem(DECIMALS);
            case GremlinParser.SignedInfLiteral -> chooseItem(List.of("-Infinity", "+Infinity"));
            case GremlinParser.NonEmptyStringLiteral -> chooseItem(STRINGS);
            case GremlinParser.EmptyStringLiteral -> "''";
            case GremlinParser.Identifier -> chooseItem(BINDING_NAMES);
            default -> GremlinParser.VOCABULARY.getLiteralName(tokenType).replace("'", "");
        };
    }

    private <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    private static List<String> splitWords(String text) {
        return List.of(text.split(" ", -1));
    }
}
