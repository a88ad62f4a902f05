package io.stratagraph.raft.wal;

import io.stratagraph.runtime.DiskFile;
import java.util.OptionalLong;

/**
 * One file of the log. A <em>position</em> is an offset in the concatenation of all segments written since the log was
 * opened or found then; positions exist only in memory.
 */
final class Segment {
    private static final String NAME_PREFIX = "wal-";

    final long sequence;
    final DiskFile file;
    long startPosition;

    /** The bytes occupied by frames. */
    int length;

    Segment(long sequence, DiskFile file) {
        this.sequence = sequence;
        this.file = file;
    }

    long getEndPosition() {
        return startPosition + length;
    }

    String getFileName() {
        return formatFileName(sequence);
    }

    static String formatFileName(long sequence) {
        return NAME_PREFIX + Long.toHexString(1L << 48 | sequence).substring(1);
    }

    static OptionalLong parseFileName(String name) {
        return name.matches(NAME_PREFIX + "[0-9a-f]{12}")
                ? OptionalLong.of(Long.parseLong(name.substring(NAME_PREFIX.length()), 16))
                : OptionalLong.empty();
    }
}
