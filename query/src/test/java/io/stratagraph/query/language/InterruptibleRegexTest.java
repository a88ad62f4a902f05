package io.stratagraph.query.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalInterruptedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptibleRegexTest {
    private static final List<String> TOKENS = List.of(
            "a", "b", ".", "(", "(", ")", ")", "(?:", "(?i)", "(?x)", "(?x:", "(?-x)", "(?=", "(?<!", "(?>", "(?<n>",
            "\\k<n>", "|", "?", "*", "+", "{2}", "{0,1}", "[", "[^", "]", "]", "&&", "^", "$", "\\b", "\\z", "\\1",
            "\\(", "\\\\", "\\Q", "\\E", "\\p{L}", "\\x{61}", "\\c(", "#", " ", "\n", "}");

    @ParameterizedTest
    @ValueSource(strings = {"(|)", "^?", "\\A*", "{0,1}", "()\\1?", "(?x)#[\n(|)"})
    void stopsAMatchThatReadsNoCharacter(String part) {
        P<Object> predicate = InterruptibleRegex.createPredicate(part.repeat(60) + "\\zx", false);
        CompletableFuture<Boolean> match = CompletableFuture.supplyAsync(
                () -> {
                    Thread current = Thread.currentThread();
                    CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)
                            .execute(current::interrupt);
                    return predicate.test("a");
                },
                Thread.ofPlatform().daemon()::start);

        assertThat(match.exceptionally(error -> !(error.getCause() instanceof TraversalInterruptedException)))
                .succeedsWithin(Duration.ofSeconds(30))
                .isEqualTo(false);
    }

    @Test
    void matchesWhatTheOriginalExpressionMatches() {
        Random random = new Random(1);
        for (int trial = 0; trial < 100_000; trial++) {
            String expression = random.ints(1 + random.nextInt(8), 0, TOKENS.size())
                    .mapToObj(TOKENS::get)
                    .collect(Collectors.joining());
            String text = random.ints(random.nextInt(5), 0, 9)
                    .mapToObj(index -> "aabB (=?^".substring(index, index + 1))
                    .collect(Collectors.joining());
            boolean expected;
            try {
                expected = Pattern.compile(expression).matcher(text).find();
            } catch (PatternSyntaxException e) {
                continue;
            }
            assertThat(InterruptibleRegex.createPredicate(expression, false).test(text))
                    .as("expression=%s text=%s", expression, text)
                    .isEqualTo(expected);
        }
    }
}
