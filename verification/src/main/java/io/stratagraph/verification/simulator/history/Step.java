package io.stratagraph.verification.simulator.history;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One read or write of an attempt, in a form that can be replayed on a {@link GraphModel}. The replay of a read throws
 * a {@link Violation} if the recorded result is not what the model gives.
 *
 * @param atSnapshot replays the step on the state at the attempt's snapshot
 * @param atCommit replays it on the state just before the attempt's commit
 */
record Step(Supplier<String> description, Consumer<GraphModel> atSnapshot, Consumer<GraphModel> atCommit) {
    Step(Supplier<String> description, Consumer<GraphModel> replay) {
        this(description, replay, replay);
    }
}
