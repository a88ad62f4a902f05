package io.stratagraph.protocol.admin;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code index verify}.
 *
 * @param clean whether each of {@code replicas} is exact
 * @param postingCount the postings that storage implies, in all ready indexes
 * @param differenceCount the missing and extra postings that were identified, over all replicas
 * @param rebuilding the replicas that were not compared because they are being rebuilt
 */
public record VerificationReport(
        boolean clean, long postingCount, long differenceCount, List<Replica> replicas, List<Replica> rebuilding) {

    /** The outcome for one replica. */
    public enum State {
        EXACT,
        DIFFERENT,
        REBUILDING,
        /** The replica did not respond, so nothing is known about it. */
        UNREACHABLE
    }

    /**
     * One replica of one shard.
     *
     * @param lagRecordCount the intent records from before the start that it had not applied
     * @param error why it is unreachable, or why a repair did not rebuild it
     */
    public record Replica(
            int shard,
            String node,
            State state,
            long lagRecordCount,
            List<Difference> differences,
            @Nullable String error) {
        public Replica withError(@Nullable String newError) {
            return new Replica(shard, node, state, lagRecordCount, differences, newError);
        }
    }

    /**
     * How one index of a replica differs from storage.
     *
     * @param exhaustive false if there were too many differences to identify all, so that the counts are lower bounds
     * @param missingVertices the ids of the first few vertices that lack a posting
     * @param extraVertices the ids of the first few vertices with a posting that storage does not imply
     */
    public record Difference(
            String index,
            long storagePostingCount,
            long replicaPostingCount,
            long missingCount,
            long extraCount,
            boolean exhaustive,
            List<String> missingVertices,
            List<String> extraVertices) {}

    public static VerificationReport of(long postingCount, List<Replica> allReplicas) {
        List<Replica> compared = allReplicas.stream()
                .filter(replica -> replica.state() != State.REBUILDING)
                .toList();
        return new VerificationReport(
                compared.stream().allMatch(replica -> replica.state() == State.EXACT),
                postingCount,
                compared.stream()
                        .flatMap(replica -> replica.differences().stream())
                        .mapToLong(difference -> difference.missingCount() + difference.extraCount())
                        .sum(),
                compared,
                allReplicas.stream()
                        .filter(replica -> replica.state() == State.REBUILDING)
                        .toList());
    }

    /** Combines the reports of distinct shards. */
    public static VerificationReport mergeReports(List<VerificationReport> reports) {
        return of(
                reports.stream().mapToLong(VerificationReport::postingCount).sum(),
                reports.stream()
                        .flatMap(report -> Stream.concat(report.replicas.stream(), report.rebuilding.stream()))
                        .toList());
    }
}
