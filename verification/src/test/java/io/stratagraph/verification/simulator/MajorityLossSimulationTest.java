package io.stratagraph.verification.simulator;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A failed seed replays with {@code bin/simulate --lose-majority --seed N --trace}. */
@Tag("slow")
class MajorityLossSimulationTest {
    private static final int SEED_COUNT = 100;

    @Test
    void promisesHoldAfterRecovery() {
        LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .forEach(seed ->
                        assertThatNoException().as("seed=%d", seed).isThrownBy(new SeedRun(seed, true, null)::run));
    }
}
