package io.stratagraph.protocol.backup;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.feed.FeedMerger;

/**
 * A page of the change feed as storage holds it, for {@code backup follow}.
 *
 * @param epochMillis the front server's wall clock before it read the page
 * @param schemaJson the schema of the present, with {@code schemaVersion}, as a backup's manifest has it
 */
public record ArchivePage(FeedMerger.Page changes, long epochMillis, long schemaVersion, byte[] schemaJson) {
    /** The operator command that takes the text of a cursor, and returns the page after it. */
    public static final String OPERATION = "backup/changes";

    public static final Codec<ArchivePage> BODY_CODEC =
            Codecs.forType(ArchivePage.class).withFormatVersion("page of archived changes", 1);

    /** Returns whether the page ends after every transaction that was acknowledged before {@link #epochMillis}. */
    public boolean isCurrent() {
        return changes.cursor().version().compareTo(changes.current().version()) >= 0;
    }
}
