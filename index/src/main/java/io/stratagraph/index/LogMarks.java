package io.stratagraph.index;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.index.HistoryMethods.Mark;
import java.util.Map;

/** By partition id, the last end of its intent log that a shard replica has seen. It is stored in the batch of the {@link Checkpoint}. */
record LogMarks(Map<Integer, Mark> marks) {
    static final Codec<LogMarks> CODEC = Codecs.forType(LogMarks.class);
}
