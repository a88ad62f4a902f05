package io.stratagraph.protocol.admin;

import java.util.List;

/**
 * The result of {@code index repair}.
 *
 * @param replayedRecordCount the intent records that were sent to lagging replicas
 * @param rebuilt the replicas that still differed from storage and were rebuilt, with their differences
 * @param verification the state after the repair
 */
public record RepairReport(
        long replayedRecordCount, List<VerificationReport.Replica> rebuilt, VerificationReport verification) {}
