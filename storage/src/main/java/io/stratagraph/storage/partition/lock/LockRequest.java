package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.transaction.PrepareRecord;
import java.util.List;

/** The decoded contents of a prepare that does not hold its locks yet. */
public record LockRequest(
        PrepareRecord record, List<Mutation> mutations, List<AccessSet> accessSets, List<SearchCondition> searches) {
    long getId() {
        return record.key().id();
    }
}
