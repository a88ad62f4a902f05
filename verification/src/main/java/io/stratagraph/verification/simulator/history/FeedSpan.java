package io.stratagraph.verification.simulator.history;

import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import java.util.ArrayList;
import java.util.List;

/** A snapshot of the graph, and all that one reader then got from the change feed until it was refused or stopped. */
public final class FeedSpan {
    final Baseline snapshot;
    final List<FeedMerger.Transaction> transactions = new ArrayList<>();
    private FeedCursor cursor;

    public FeedSpan(Baseline snapshot, FeedCursor cursor) {
        this.snapshot = snapshot;
        this.cursor = cursor;
    }

    public FeedCursor getCursor() {
        return cursor;
    }

    /** Returns whether the span began before {@code epoch}, and has a page of it or of a later one. */
    public boolean continuesInto(long epoch) {
        return snapshot.epoch() < epoch && cursor.epoch() >= epoch;
    }

    public void addTransactions(List<FeedMerger.Transaction> page, FeedCursor nextCursor) {
        transactions.addAll(page);
        cursor = nextCursor;
    }
}
