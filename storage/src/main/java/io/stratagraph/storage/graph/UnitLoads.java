package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeyLayout;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link UnitLoad}s of one partition. A load is listed until it has finished and has no holder. */
final class UnitLoads {
    private record Name(UnitKind kind, ByteBuffer key) {
        static Name of(UnitKind kind, Slice key) {
            return new Name(kind, ByteBuffer.wrap(key.array(), key.offset(), key.length()));
        }
    }

    private final VersionedStore store;
    private final KeyLayout layout;
    private final DiskReadQueue queue;
    private final Map<Name, UnitLoad> loads = new HashMap<>();

    UnitLoads(VersionedStore store, KeyLayout layout, DiskReadQueue queue) {
        this.store = store;
        this.layout = layout;
        this.queue = queue;
    }

    /** Returns the load of a unit, which has its value at once if that is in memory. The caller must {@link #release} it. */
    UnitLoad acquire(UnitKind kind, byte[] key, byte[][] labels, WorkClass workClass) {
        UnitLoad load = loads.computeIfAbsent(Name.of(kind, Slice.of(key)), _ -> {
            UnitLoad created = new UnitLoad(this, layout, kind, key, labels);
            store.beginLoad(created);
            return created;
        });
        load.holderCount++;
        if (load.value == null) {
            queue.addLoad(load, workClass);
        }
        return load;
    }

    void release(UnitLoad load) {
        if (--load.holderCount == 0 && load.value != null) {
            remove(load);
        }
    }

    byte @Nullable [] findValue(UnitKind kind, Slice key) {
        UnitLoad load = find(kind, key);
        return load == null ? null : load.value;
    }

    /** Passes a write of {@code writtenKey} to the load of its unit {@code key}, if there is one. */
    void applyWrite(UnitKind kind, Slice key, byte[] writtenKey, byte @Nullable [] after) {
        UnitLoad load = find(kind, key);
        if (load != null) {
            load.applyWrite(writtenKey, after);
        }
    }

    /** Ends a load with the result of {@link UnitLoad#readAll}, or with {@code failure}. */
    void finish(UnitLoad load, byte @Nullable [] loaded, @Nullable Throwable failure) {
        store.endLoad(load, loaded == null ? null : load.finish(loaded));
        if (load.holderCount == 0 || loaded == null) {
            remove(load);
        }
        load.waiters.forEach(waiter -> waiter.onLoadFinished(failure));
        load.waiters.clear();
    }

    private @Nullable UnitLoad find(UnitKind kind, Slice key) {
        return loads.isEmpty() ? null : loads.get(Name.of(kind, key));
    }

    private void remove(UnitLoad load) {
        loads.remove(Name.of(load.kind, Slice.of(load.key)), load);
    }
}
