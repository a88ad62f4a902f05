package io.stratagraph.verification.faults.scenario;

import io.stratagraph.verification.faults.client.Clients;
import java.time.Duration;

/** The faults of one round. They run while the clients do, and are undone when {@link #injectFaults} returns. */
public interface Scenario {
    /** A scenario that repeats its faults does so for {@code duration}. */
    void injectFaults(Clients clients, Duration duration) throws Exception;

    /** Returns true if the faults exceed the limit of P1, so that only the rounds after this one can be checked. */
    default boolean losesData() {
        return false;
    }

    default Clients.Mix getMix() {
        return Clients.Mix.ALL;
    }
}
