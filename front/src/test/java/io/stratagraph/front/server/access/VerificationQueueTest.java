package io.stratagraph.front.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class VerificationQueueTest {
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();
    private final List<CompletableFuture<Boolean>> guesses = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"127.0.0.2, 1, user0", "127.0.0.2, 1000, user0", "127.0.0.1, 8, ann", "127.0.0.1, 60, ann"})
    void verifiesALoginAmongGuessesFromAnotherAddressOrAtOtherNames(
            String guessAddress, int nameCount, String userName) {
        try (VerificationQueue queue = new VerificationQueue()) {
            submitGuesses(queue, guessAddress, nameCount);
            CompletableFuture<Boolean> login = queue.submit("127.0.0.1", userName, () -> true);
            submitGuesses(queue, guessAddress, nameCount);
            released.complete(false);

            assertThat(login.join()).isTrue();
            // The queue has 64 entries, and one more verification runs.
            assertThat(guesses.stream()
                            .filter(guess -> !guess.exceptionally(_ -> true).join()))
                    .hasSizeLessThanOrEqualTo(64);
        }
    }

    private void submitGuesses(VerificationQueue queue, String address, int nameCount) {
        for (int index = 0; index < 1_000; index++) {
            try {
                guesses.add(queue.submit(address, "user" + index % nameCount, released::join));
            } catch (StratagraphException refusal) {
                assertThat(refusal).hasMessageStartingWith("RETRYABLE: too many password verifications");
            }
        }
    }
}
