package io.stratagraph.protocol.index;

import io.stratagraph.model.graph.IntentRecord;
import java.util.List;

/** Consecutive records of one partition's intent log, the first of them at {@code firstPosition} in {@code epoch}. */
public record IntentBatch(int partitionId, long epoch, long firstPosition, List<IntentRecord> records) {}
