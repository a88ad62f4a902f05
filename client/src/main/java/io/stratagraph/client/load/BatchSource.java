package io.stratagraph.client.load;

import io.stratagraph.protocol.load.LoadRow;

/** The rows of one batch, all vertices or all edges, which a loader thread builds when the batch's turn comes. */
public interface BatchSource {
    int getRowCount();

    /**
     * Builds row {@code rowIndex}. Rows are built once each, in order.
     *
     * @throws io.stratagraph.model.StratagraphException if the row is invalid
     */
    LoadRow buildRow(int rowIndex);

    /** Runs if row {@code rowIndex} is invalid or was refused. */
    default void handleBadRow(int rowIndex) {}

    /** Says where row {@code rowIndex} comes from, for an error message. */
    String getLocation(int rowIndex);

    /** Returns the fraction of the whole load that ends with this batch. */
    double getProgress();
}
