package io.stratagraph.protocol.backup;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.load.LoadRow;
import java.util.List;

/**
 * Elements of a backup that a front server adds in one transaction. An element that exists must equal the backup's.
 *
 * <p>From {@link #BEGIN_OPERATION} to {@link #END_OPERATION} the cluster stores a marker, and accepts batches only with that marker.
 * It has the form of a digest: the {@linkplain #getStateId start of the backup's}, and then a random id of one command. Release 0.4.0 sent the
 * whole digest. All operations are idempotent.
 *
 * @param isResumed whether any subset of the rows may exist, so that each edge must be looked up
 */
public record RestoreBatch(String backupDigest, boolean isResumed, List<LoadRow> rows) {
    /** Returns the digest of the backup whose restore is unfinished, or an empty body. */
    public static final String STATUS_OPERATION = "restore/status";

    /** Takes a digest. */
    public static final String BEGIN_OPERATION = "restore/begin";

    /** Takes a marker, and stores it in place of one of the same state, which fences the earlier command. Release 0.4.0 lacks it. */
    public static final String RESUME_OPERATION = "restore/resume";

    /** Takes a batch and returns a {@code LoadResult}. */
    public static final String LOAD_OPERATION = "restore/load";

    /** Like {@link #LOAD_OPERATION}, but refuses a unique value that has an owner. Exists from feature version 3 on. */
    public static final String LOAD_UNIQUE_OPERATION = "restore/load-unique";

    /** Takes a digest. */
    public static final String END_OPERATION = "restore/end";

    public static final Codec<RestoreBatch> CODEC =
            Codecs.forType(RestoreBatch.class).withFormatVersion("body", 1);

    private static final int STATE_ID_LENGTH = 48;

    /** Returns the part of a digest or marker that identifies the restored graph, or the empty string for none. */
    public static String getStateId(String marker) {
        return marker.substring(0, Math.min(marker.length(), STATE_ID_LENGTH));
    }
}
