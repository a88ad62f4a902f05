package io.stratagraph.protocol.index;

import io.stratagraph.model.graph.IntentRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response to a {@link PostingScanRequest}. */
public sealed interface PostingScanResponse permits PostingScanResponse.Page, PostingScanResponse.NotLeader {

    /**
     * One page of the scan.
     *
     * @param logEnd the snapshot reflects exactly the intent records up to this position
     * @param postings a live record with timestamp 0 for every key that {@code IndexDefinition.encodeKeys} returns
     * @param nextCursor null after the last page
     */
    record Page(long logEnd, List<IntentRecord> postings, byte @Nullable [] nextCursor)
            implements PostingScanResponse {}

    /** The node neither has the snapshot nor leads the partition. */
    record NotLeader(@Nullable String leaderHint) implements PostingScanResponse {}
}
