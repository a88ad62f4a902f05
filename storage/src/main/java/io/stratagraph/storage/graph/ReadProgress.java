package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.ResumableTask;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the keys of one read share while they are evaluated. */
final class ReadProgress {
    /** The entries that the scans of one read may examine together: about a millisecond of work. */
    private static final int SCAN_BUDGET = 2048;

    /** What each vertex may examine after that, so that a wide frontier of small vertices needs no further pages. */
    private static final int MIN_VERTEX_BUDGET = 128;

    /** See {@link ResumableTask#runSlice}. */
    private static final int BYTES_PER_WORK_UNIT = 256;

    record MissingUnit(UnitKind kind, byte[] key) {}

    final List<MissingUnit> missingUnits = new ArrayList<>();

    /** The work of the current task on the loop. */
    int workUnits;

    /** What the results must include on top of the applied commits. Such a read ends within one task. */
    @Nullable
    UnappliedChanges unapplied;

    private int examinedCount;

    void reset() {
        missingUnits.clear();
        workUnits = 0;
        examinedCount = 0;
    }

    /** Like {@link VersionedStore#findUnit}, and records a missing unit. */
    @Nullable
    Slice findUnit(VersionedStore store, UnitKind kind, byte[] key) {
        Slice unit = store.findUnit(kind, Slice.of(key));
        if (unit == null) {
            missingUnits.add(new MissingUnit(kind, key));
        }
        return unit;
    }

    /** Returns how many entries the scan of the next vertex may examine. */
    int getVertexBudget() {
        return Math.max(MIN_VERTEX_BUDGET, SCAN_BUDGET - examinedCount);
    }

    void recordExaminedEntries(int count) {
        examinedCount = Math.min(SCAN_BUDGET, examinedCount + count);
    }

    void recordKey(int writtenBytes) {
        workUnits += 1 + writtenBytes / BYTES_PER_WORK_UNIT;
    }
}
