package io.stratagraph.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A failed seed replays with {@code bin/simulate --seed N --trace}. */
@Tag("slow")
class SimulatorTest {
    private static final int EXPIRY_SEED_COUNT = 40;
    private static final int SEED_COUNT = 300;

    @Test
    void promisesHoldUnderRandomFaults() {
        LongStream.rangeClosed(1, SEED_COUNT).parallel().forEach(seed -> {
            try {
                new SeedRun(seed, false, null).run();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed=" + seed + " failed", e);
            }
        });
    }

    @Test
    void expiryRemovesEverythingExpiredAndNothingEarly() {
        LongStream.rangeClosed(1, EXPIRY_SEED_COUNT)
                .parallel()
                .forEach(seed -> assertThatCode(() -> new ExpiryRun(seed, null).run())
                        .as("--expiry --seed %d", seed)
                        .doesNotThrowAnyException());
        assertThat(new ExpiryRun(1, line -> {}).run()).isEqualTo(new ExpiryRun(1, null).run());
    }

    @Test
    void seedReplaysExactlyWithAndWithoutTracing() {
        LongStream.rangeClosed(1, 12)
                .parallel()
                .forEach(seed -> assertThat(new SeedRun(seed, false, line -> {}).run())
                        .as("seed=%d", seed)
                        .isEqualTo(new SeedRun(seed, false, null).run()));
    }
}
