package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.protocol.stream.InterestSet;
import io.stratagraph.protocol.stream.StreamMethods;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.random.RandomGenerator;

/** What a leader knows about the readers of one {@link StreamLog}. A reader that it forgets gets a new stream id. Performs no I/O. */
final class StreamReaders {
    static final int MAX_READER_COUNT = 1_024;

    /** For the sets of all readers together, each of which takes about 3% of the entries that it describes. */
    static final long MAX_INTEREST_BYTES = 16 << 20;

    static final class Reader {
        final long streamId;
        final InterestSet interest = new InterestSet();
        private List<PropertyFilter> tests = List.of();
        private long lastUpdateNumber = Long.MIN_VALUE;
        private long lastSyncNanos;

        /** The end of the last response. */
        private long sentPosition;

        /** Whether a request has named {@code streamId}, so that the reader's timestamps may come from this leader. */
        boolean hasFollowedStream;

        private Reader(long streamId) {
            this.streamId = streamId;
        }

        /** Returns where the response to {@code cursor} starts, and records that it reaches {@code endPosition}. */
        long advancePosition(StreamMethods.Cursor cursor, long endPosition) {
            long position = cursor.isPipelined() ? Math.max(cursor.position(), sentPosition) : cursor.position();
            sentPosition = endPosition;
            return position;
        }
    }

    private final RandomGenerator random;

    /** The least recent first. */
    private final Long2ObjectLinkedOpenHashMap<Reader> readers = new Long2ObjectLinkedOpenHashMap<>();

    /** The distinct tests of all readers, which mostly have the same. */
    private List<PropertyFilter> tests = List.of();

    private long interestBytes;

    StreamReaders(RandomGenerator random) {
        this.random = random;
    }

    boolean isEmpty() {
        return readers.isEmpty();
    }

    /** Returns the reader of {@code request}, after the update of {@code cursor}. */
    Reader acceptCursor(StreamMethods.SyncRequest request, StreamMethods.Cursor cursor, long nowNanos) {
        Reader reader = readers.getAndMoveToLast(request.readerId());
        if (reader == null) {
            reader = new Reader(random.nextLong(StreamMethods.NO_STREAM + 1, Long.MAX_VALUE));
            readers.put(request.readerId(), reader);
            interestBytes += reader.interest.getByteCount();
            if (readers.size() > MAX_READER_COUNT) {
                removeOldestReader();
            }
        }
        reader.lastSyncNanos = nowNanos;
        reader.hasFollowedStream |= cursor.streamId() == reader.streamId;
        StreamMethods.InterestUpdate update = cursor.interest();
        if (update != null
                && cursor.streamId() == reader.streamId
                && request.sequenceNumber() > reader.lastUpdateNumber) {
            reader.lastUpdateNumber = request.sequenceNumber();
            applyUpdate(reader, update);
        }
        return reader;
    }

    /**
     * Gives {@code reader} every key, since it may have added some under another leader, and {@code keptTests}, whose passing values are
     * marked when they are locked. Returns false if a later request has an update.
     */
    boolean tryResetInterest(Reader reader, StreamMethods.SyncRequest request, List<PropertyFilter> keptTests) {
        if (request.sequenceNumber() < reader.lastUpdateNumber) {
            return false;
        }
        reader.lastUpdateNumber = request.sequenceNumber();
        interestBytes -= reader.interest.getByteCount();
        reader.interest.addAllKeys();
        interestBytes += reader.interest.getByteCount();
        setTests(reader, keptTests);
        return true;
    }

    void removeReadersSilentSince(long nanos) {
        while (!readers.isEmpty() && readers.get(readers.firstLongKey()).lastSyncNanos - nanos < 0) {
            removeOldestReader();
        }
    }

    /** Returns whether {@code mutation} writes a value that passes a test of a reader. */
    boolean passesTest(Mutation mutation) {
        return passesTest(mutation, tests);
    }

    static boolean passesTest(Mutation mutation, List<PropertyFilter> tests) {
        for (PropertyFilter test : tests) {
            if ((mutation instanceof Mutation.CreateVertex create && test.test(create.vertex()))
                    || (mutation instanceof Mutation.SetProperty write
                            && write.key().equals(test.key())
                            && write.values().stream().anyMatch(property -> test.testValue(property.value())))) {
                return true;
            }
        }
        return false;
    }

    private void applyUpdate(Reader reader, StreamMethods.InterestUpdate update) {
        long otherBytes = interestBytes - reader.interest.getByteCount();
        reader.interest.applyUpdate(update, MAX_INTEREST_BYTES - otherBytes);
        interestBytes = otherBytes + reader.interest.getByteCount();
        setTests(reader, update.tests());
    }

    private void setTests(Reader reader, List<PropertyFilter> readerTests) {
        if (!readerTests.equals(reader.tests)) {
            reader.tests = readerTests;
            collectTests();
        }
    }

    private void removeOldestReader() {
        interestBytes -= readers.removeFirst().interest.getByteCount();
        collectTests();
    }

    private void collectTests() {
        tests = readers.values().stream()
                .flatMap(reader -> reader.tests.stream())
                .distinct()
                .toList();
    }
}
