package io.stratagraph.protocol.load;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.List;

/**
 * Rows that a front server applies in one ordinary transaction. A batch is safe to send again after any failure.
 *
 * <p>Edges with generated keys are not looked up one by one. The loader must always form the same batches, and
 * send the parts of a refused one in order. The first and the last edge then tell whether all, none or some of them
 * exist, and only in the last case is each looked up.
 *
 * @param replacesSingleValues whether a row may replace a different value of a single-valued property
 */
public record LoadBatch(List<LoadRow> rows, boolean replacesSingleValues) {
    /** The name of the admin operation that takes a batch and returns a {@link LoadResult}. */
    public static final String OPERATION = "load";

    private static final int FORMAT_VERSION = 1;
    public static final Codec<LoadBatch> CODEC =
            Codecs.forType(LoadBatch.class).withFormatVersion("body", FORMAT_VERSION);

    public byte[] toBytes() {
        return CODEC.toBytes(this);
    }
}
