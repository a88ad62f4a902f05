package io.stratagraph.transaction.cache;

import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells the cache's loop when no lane can still read memory that it has made unreachable, as in read-copy-update. A lane reads segments
 * only within a <b>section</b>, and keeps no reference beyond it. Neither side ever waits. Thread-safe.
 */
final class ReadSections {
    /** The sections of one lane, which must not nest. */
    static final class Reader {
        /** The rest of the array gives the sequence a cache line of its own. It is odd within a section. */
        private static final int SEQUENCE_INDEX = 8;

        private final AtomicLongArray words = new AtomicLongArray(2 * SEQUENCE_INDEX);

        void beginSection() {
            words.setRelease(SEQUENCE_INDEX, words.getPlain(SEQUENCE_INDEX) + 1);
            VarHandle.fullFence();
        }

        void endSection() {
            words.setRelease(SEQUENCE_INDEX, words.getPlain(SEQUENCE_INDEX) + 1);
        }

        private long getSequence() {
            return words.get(SEQUENCE_INDEX);
        }
    }

    private final List<Reader> readers = new CopyOnWriteArrayList<>();

    Reader addReader() {
        Reader reader = new Reader();
        readers.add(reader);
        return reader;
    }

    /** Returns the sections that are open, for {@link #haveEnded}. Every later one sees what the caller has written. */
    long[] captureOpenSections() {
        VarHandle.fullFence();
        return readers.stream().mapToLong(Reader::getSequence).toArray();
    }

    boolean haveEnded(long[] sections) {
        for (int index = 0; index < sections.length; index++) {
            if (sections[index] % 2 == 1 && readers.get(index).getSequence() == sections[index]) {
                return false;
            }
        }
        return true;
    }
}
