package io.stratagraph.raft;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.raft.StateMachine.SnapshotSink;
import io.stratagraph.raft.StateMachine.SnapshotSource;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Snapshots of a state machine whose whole durable state, applied index included, lies under one key prefix.
 *
 * <p>An install writes a marker atomically with the deletion of the old state and removes it after the last chunk. The
 * store keeps a prefix of its batches in a crash, so a partial state always has the marker, and {@link #open} discards
 * it. The marker's key is the prefix itself, which the state machine must not use.
 */
public final class KeyValueSnapshots {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final EventLoop loop;
    private final KeyValueStore store;
    private final byte[] prefix;
    private final byte[] endKey;

    /** Counts deletions of the state. A sink from before the last one must not write. Guarded by this object, as sinks write off the loop. */
    private int generation;

    private KeyValueSnapshots(EventLoop loop, KeyValueStore store, byte[] prefix) {
        this.loop = loop;
        this.store = store;
        this.prefix = prefix.clone();
        this.endKey = KeyPrefixes.getPrefixEnd(prefix);
    }

    /** Discards the remains of an interrupted install. Call it before reading any state from {@code store}. */
    public static KeyValueSnapshots open(EventLoop loop, KeyValueStore store, byte[] prefix) {
        KeyValueSnapshots snapshots = new KeyValueSnapshots(loop, store, prefix);
        if (store.get(prefix) != null) {
            snapshots.deleteState();
        }
        return snapshots;
    }

    /** Deletes every key under the prefix, and abandons an install in progress. */
    public synchronized void deleteState() {
        generation++;
        store.write(new WriteBatch().deleteRange(prefix, endKey));
    }

    /** Captures the keys under the prefix. The caller first writes all applied state to the store. */
    public SnapshotSource openSource() {
        return new Source(store.createSnapshot());
    }

    /** Deletes the state and returns a sink that runs {@code reloadState} once the new state is durable. */
    public synchronized SnapshotSink openSink(Runnable reloadState) {
        store.write(new WriteBatch().deleteRange(prefix, endKey).put(prefix, new byte[] {1}));
        int sinkGeneration = ++generation;
        return new SnapshotSink() {
            @Override
            public CompletableFuture<Void> writeChunk(byte[] chunk) {
                CompletableFuture<Void> written = loop.runInBackground(() -> {
                            WriteBatch batch = decodeChunk(chunk);
                            runIfCurrent(() -> store.write(batch));
                            return batch;
                        })
                        .thenRun(() -> {});
                return store.isOverloaded()
                        ? written.thenCompose(ignored -> loop.delay(OVERLOAD_DELAY_NANOS))
                        : written;
            }

            @Override
            public CompletableFuture<Void> finish() {
                runIfCurrent(() -> store.write(new WriteBatch().delete(prefix)));
                return store.flush().thenRun(() -> runIfCurrent(reloadState));
            }

            private void runIfCurrent(Runnable action) {
                synchronized (KeyValueSnapshots.this) {
                    if (sinkGeneration == generation) {
                        action.run();
                    }
                }
            }
        };
    }

    private static WriteBatch decodeChunk(byte[] chunk) {
        WriteBatch batch = new WriteBatch();
        ByteReader reader = new ByteReader(chunk);
        while (reader.hasRemaining()) {
            batch.put(reader.readBytes(), reader.readBytes());
        }
        return batch;
    }

    private final class Source implements SnapshotSource {
        private final KeyValueSnapshot snapshot;
        private final KeyValueIterator iterator;
        private boolean isExhausted;

        Source(KeyValueSnapshot snapshot) {
            this.snapshot = snapshot;
            this.iterator = snapshot.scan(prefix, endKey);
        }

        @Override
        public CompletableFuture<byte[]> readChunk() {
            return loop.runInBackground(this::encodeChunk);
        }

        private byte[] encodeChunk() {
            ByteWriter writer = new ByteWriter();
            while (!isExhausted && writer.getSize() < CHUNK_BYTES) {
                if (iterator.next()) {
                    writer.writeBytes(iterator.getKey());
                    writer.writeBytes(iterator.getValue());
                } else {
                    isExhausted = true;
                }
            }
            return writer.toByteArray();
        }

        @Override
        public void close() {
            iterator.close();
            snapshot.close();
        }
    }
}
