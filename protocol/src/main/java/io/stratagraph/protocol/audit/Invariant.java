package io.stratagraph.protocol.audit;

import io.stratagraph.protocol.audit.GraphAuditMethods.Read;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A rule that relates records of different partitions and holds at every snapshot.
 *
 * @param <V> identifies one violation
 */
interface Invariant<V> {
    /** Returns the scans that together visit every record that may violate the rule. */
    CompletableFuture<List<Read>> planScans(AuditSnapshot snapshot);

    /** Returns how many edge halves or claims have been examined. */
    long getRecordCount();

    /** Looks up the counterparts of the records in {@code page}. */
    CompletableFuture<List<V>> findViolations(AuditSnapshot snapshot, Read scan, Records page);

    /** Returns about how much a repair of {@code violation} adds to a transaction. */
    int estimateByteCount(V violation);

    /** Plans the repair of those {@code violations} that still exist in {@code snapshot}, which is a later one. */
    CompletableFuture<RepairPlan> planRepair(AuditSnapshot snapshot, List<V> violations);
}
