package io.stratagraph.protocol.index;

import io.stratagraph.model.graph.IntentRecord;
import java.util.List;

/** Consecutive records of one partition's intent log, the first of them at {@code firstPosition}. */
public record IntentBatch(int partitionId, long firstPosition, List<IntentRecord> records) {}
