package io.stratagraph.transaction.cache;

import java.util.List;

/** Fills of one partition that share a {@link Registration}, so that the cost of polling does not grow with their number. */
final class FillGroup {
    final List<Fill> fills;
    private final Registration registration;
    private final long deadlineNanos;
    private boolean isCollecting;

    /** The entries of {@code fills}, which must not be empty, must be in the cache of one updater. */
    FillGroup(List<Fill> fills, long deadlineNanos) {
        this.fills = fills;
        this.registration = new Registration(
                fills.getFirst().subscription(), fills.getFirst().updater());
        this.deadlineNanos = deadlineNanos;
    }

    boolean hasFailed(long nowNanos) {
        return !registration.isValid() || nowNanos - deadlineNanos > 0;
    }

    /** Lets the entries collect changes once the leader knows of them. Returns whether their bases may be read. */
    boolean pollCompletion() {
        if (!isCollecting && registration.pollAcknowledgement()) {
            isCollecting = true;
            fills.forEach(fill -> fill.entry().isCollecting = true);
        }
        return isCollecting && registration.isComplete();
    }
}
