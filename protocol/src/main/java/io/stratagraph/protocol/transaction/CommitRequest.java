package io.stratagraph.protocol.transaction;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.SearchCondition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to commit.
 *
 * @param startTimestamp the snapshot at which {@code conditions} were read
 * @param schemaVersion the schema from which the claims among {@code mutations} were derived
 * @param searches make every partition a participant
 * @param deadlineNanos the event loop time by which the attempt has a result
 * @param returnsIntents whether participants report their intent records, which costs one response from each
 * @param origin null unless the schema of {@code schemaVersion} has a change feed
 */
public record CommitRequest(
        long startTimestamp,
        long schemaVersion,
        List<Mutation> mutations,
        List<ReadCondition> conditions,
        List<SearchCondition> searches,
        long deadlineNanos,
        boolean returnsIntents,
        @Nullable CommitOrigin origin) {
    public CommitRequest(
            long startTimestamp,
            long schemaVersion,
            List<Mutation> mutations,
            List<ReadCondition> conditions,
            List<SearchCondition> searches,
            long deadlineNanos,
            boolean returnsIntents) {
        this(startTimestamp, schemaVersion, mutations, conditions, searches, deadlineNanos, returnsIntents, null);
    }

    public CommitRequest(
            long startTimestamp,
            long schemaVersion,
            List<Mutation> mutations,
            List<ReadCondition> conditions,
            long deadlineNanos) {
        this(startTimestamp, schemaVersion, mutations, conditions, List.of(), deadlineNanos, false);
    }

    /** Returns this request with {@code newConditions}, and without searches. */
    public CommitRequest withOnlyConditions(List<ReadCondition> newConditions) {
        return new CommitRequest(
                startTimestamp,
                schemaVersion,
                mutations,
                newConditions,
                List.of(),
                deadlineNanos,
                returnsIntents,
                origin);
    }
}
