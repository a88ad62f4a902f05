package io.stratagraph.runtime.disk;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueSnapshot;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;

/** Reads a RocksDB database, either its current state or a snapshot. Every block read is checksummed. */
final class RocksReader implements KeyValueSnapshot {
    /** Aborts a read of a {@linkplain #createMemoryReader memory reader}. */
    static final class NotInMemoryException extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotInMemoryException() {
            super(null, null, false, false);
        }
    }

    /** A memory reader's caller cannot wait for a seek over more tombstones. */
    private static final long MAX_SKIPPED_KEY_COUNT_IN_MEMORY = 256;

    /** One batched look-up returns at most this much, and one more value. */
    private static final long MAX_BATCH_BYTES = 256 << 10;

    private final RocksDB database;
    private final int prefixLength;
    private final @Nullable Snapshot snapshot;
    private final Function<RocksDBException, UncheckedIOException> errorReporter;
    private final ReadTier tier;
    private final ReadOptions pointOptions;
    private boolean isClosed;

    RocksReader(
            RocksDB database,
            int prefixLength,
            @Nullable Snapshot snapshot,
            ReadTier tier,
            Function<RocksDBException, UncheckedIOException> errorReporter) {
        this.database = database;
        this.prefixLength = prefixLength;
        this.snapshot = snapshot;
        this.errorReporter = errorReporter;
        this.tier = tier;
        this.pointOptions =
                new ReadOptions().setReadTier(tier).setSnapshot(snapshot).setValueSizeSoftLimit(MAX_BATCH_BYTES);
    }

    RocksReader createSnapshot() {
        return new RocksReader(database, prefixLength, database.getSnapshot(), tier, errorReporter);
    }

    /** Returns a reader of only the write buffers and the block cache. */
    RocksReader createMemoryReader() {
        return new RocksReader(database, prefixLength, null, ReadTier.BLOCK_CACHE_TIER, errorReporter);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        checkOpen();
        try {
            return database.get(pointOptions, key);
        } catch (RocksDBException e) {
            throw convertError(e);
        }
    }

    /** A batch looks up each absent key twice, and all keys of a bulk load are absent, so it starts after the first present key. */
    @Override
    public Iterator<byte @Nullable []> getAll(List<byte[]> keys) {
        if (isMemoryReader()) {
            return KeyValueSnapshot.super.getAll(keys);
        }
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        while (values.size() < keys.size() && (values.isEmpty() || values.getLast() == null)) {
            values.add(get(keys.get(values.size())));
        }
        int confirmedCount = values.size();
        byte[] lastValue = values.isEmpty() ? null : values.getLast();
        try {
            if (confirmedCount < keys.size() && lastValue != null && lastValue.length < MAX_BATCH_BYTES) {
                values.addAll(database.multiGetAsList(pointOptions, keys.subList(confirmedCount, keys.size())));
            }
            // RocksDB also returns null for a key that it could not read, or that is past MAX_BATCH_BYTES.
            return IntStream.range(0, keys.size())
                    .<byte @Nullable []>mapToObj(
                            index -> (index < confirmedCount || (index < values.size() && values.get(index) != null))
                                    ? values.get(index)
                                    : get(keys.get(index)))
                    .iterator();
        } catch (RocksDBException e) {
            throw errorReporter.apply(e);
        }
    }

    @Override
    public KeyValueIterator scanPrefixes() {
        return new Cursor(new byte[0], KeyValueReader.getPrefixScanEnd(), false, prefixLength > 0);
    }

    @Override
    public KeyValueIterator scan(byte[] fromKey, byte[] toKey) {
        return new Cursor(fromKey, toKey, false, isWithinOnePrefix(fromKey, toKey));
    }

    @Override
    public KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey) {
        return new Cursor(fromKey, toKey, true, false);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            pointOptions.close();
            if (snapshot != null) {
                database.releaseSnapshot(snapshot);
            }
        }
    }

    private boolean isMemoryReader() {
        return tier == ReadTier.BLOCK_CACHE_TIER;
    }

    private RuntimeException convertError(RocksDBException error) {
        return isMemoryReader()
                        && error.getStatus() != null
                        && error.getStatus().getCode() == Status.Code.Incomplete
                ? new NotInMemoryException()
                : errorReporter.apply(error);
    }

    /** A call through a released native handle would crash the process. */
    private void checkOpen() {
        if (isClosed) {
            throw new IllegalStateException("The snapshot or store is closed");
        }
    }

    /** Returns true if every key in the range has the prefix of {@code fromKey}. */
    private boolean isWithinOnePrefix(byte[] fromKey, byte[] toKey) {
        if (prefixLength == 0 || fromKey.length < prefixLength || toKey.length < prefixLength) {
            return false;
        }
        int last = prefixLength - 1;
        int mismatch = Arrays.mismatch(fromKey, 0, prefixLength, toKey, 0, prefixLength);
        return mismatch < 0
                || (mismatch == last && toKey.length == prefixLength && toKey[last] == (byte) (fromKey[last] + 1));
    }

    private final class Cursor implements KeyValueIterator {
        private final ReadOptions options;
        private final Slice upperBound;
        private final @Nullable Slice lowerBound;
        private final RocksIterator iterator;
        private final boolean isReverse;
        private final boolean isEmpty;
        private byte @Nullable [] seekKey;
        private boolean hasStarted;
        private boolean isValid;

        Cursor(byte[] fromKey, byte[] toKey, boolean isReverse, boolean staysInPrefix) {
            checkOpen();
            this.isReverse = isReverse;
            this.isEmpty = Arrays.compareUnsigned(fromKey, toKey) >= 0;
            this.upperBound = new Slice(toKey);
            this.lowerBound = isReverse ? new Slice(fromKey) : null;
            this.options = new ReadOptions().setIterateUpperBound(upperBound);
            if (lowerBound != null) {
                options.setIterateLowerBound(lowerBound);
            }
            if (snapshot != null) {
                options.setSnapshot(snapshot);
            }
            if (isMemoryReader()) {
                options.setReadTier(tier).setMaxSkippableInternalKeys(MAX_SKIPPED_KEY_COUNT_IN_MEMORY);
            }
            if (staysInPrefix) {
                options.setPrefixSameAsStart(true);
            } else if (prefixLength > 0) {
                options.setTotalOrderSeek(true);
            }
            this.iterator = database.newIterator(options);
            this.seekKey = isReverse ? null : fromKey.clone();
        }

        @Override
        public boolean next() {
            if (isEmpty || !iterator.isOwningHandle() || (hasStarted && !isValid)) {
                return false;
            }
            if (hasStarted) {
                advanceIterator();
            } else {
                seekStart();
            }
            hasStarted = true;
            isValid = iterator.isValid();
            if (!isValid) {
                try {
                    iterator.status();
                } catch (RocksDBException e) {
                    throw convertError(e);
                }
            }
            return isValid;
        }

        @Override
        public void seek(byte[] key) {
            seekKey = key.clone();
            hasStarted = false;
            isValid = false;
        }

        @Override
        public byte[] getKey() {
            checkValid();
            return iterator.key();
        }

        @Override
        public byte[] getValue() {
            checkValid();
            return iterator.value();
        }

        @Override
        public void close() {
            isValid = false;
            iterator.close();
            options.close();
            upperBound.close();
            if (lowerBound != null) {
                lowerBound.close();
            }
        }

        private void seekStart() {
            if (seekKey == null) {
                iterator.seekToLast();
            } else if (isReverse) {
                iterator.seekForPrev(seekKey);
            } else {
                iterator.seek(seekKey);
            }
        }

        private void advanceIterator() {
            if (isReverse) {
                iterator.prev();
            } else {
                iterator.next();
            }
        }

        private void checkValid() {
            if (!isValid) {
                throw new IllegalStateException("The iterator has no current entry");
            }
        }
    }
}
