package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.storage.format.KeySpace;
import java.util.function.Function;

/**
 * A read of vertices, adjacency lists or claims, prepared for any keys. Valid for the commits that were applied before the
 * dictionary gained another name.
 */
public abstract class KeyReader {
    enum Outcome {
        WRITTEN,
        /** The units in {@link ReadProgress#missingUnits} must be loaded first. */
        NEEDS_LOAD,
        /** Only {@link #createScan} can compute the result. */
        NEEDS_SCAN
    }

    final KeySpace space;

    KeyReader(KeySpace space) {
        this.space = space;
    }

    /** Appends the result for {@code key} of {@code units} from memory, or appends nothing. */
    abstract Outcome writeResult(ProbedUnits units, int key, long timestamp, ReadProgress progress, ByteWriter output);

    /** Returns what computes the result on another thread, from a view of the key's unit. Directly follows {@link Outcome#NEEDS_SCAN}. */
    abstract Function<StoreView, byte[]> createScan(ProbedUnits units, int key, long timestamp, ReadProgress progress);

    /** Returns the memory that {@link #createScan} needs beyond a page of results. Directly follows {@link Outcome#NEEDS_SCAN}. */
    long estimateScanBytes(ProbedUnits units, int key, ReadProgress progress) {
        return 0;
    }

    /** Returns whether this continues a read that exceeded one page. */
    boolean isContinuation() {
        return false;
    }

    byte[][] getEdgeLabels() {
        return VersionedStore.ALL_LABELS;
    }
}
