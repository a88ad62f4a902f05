package io.stratagraph.storage.graph;

import io.stratagraph.runtime.work.WorkClass;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link GroupLoad}s of one partition. A load is listed until it has finished and has no holder. */
final class GroupLoads {
    private record Name(GroupKind kind, ByteBuffer key) {
        static Name of(GroupKind kind, Slice key) {
            return new Name(kind, ByteBuffer.wrap(key.array(), key.offset(), key.length()));
        }
    }

    private final VersionedStore store;
    private final KeyLayout layout;
    private final DiskReadQueue queue;
    private final Map<Name, GroupLoad> loads = new HashMap<>();

    GroupLoads(VersionedStore store, KeyLayout layout, DiskReadQueue queue) {
        this.store = store;
        this.layout = layout;
        this.queue = queue;
    }

    /** Returns the load of a group, which has its value at once if that is in memory. The caller must {@link #release} it. */
    GroupLoad acquire(GroupKind kind, byte[] key, byte[][] labels, WorkClass workClass) {
        GroupLoad load = loads.computeIfAbsent(Name.of(kind, Slice.of(key)), _ -> {
            GroupLoad created = new GroupLoad(this, layout, kind, key, labels);
            store.beginLoad(created);
            return created;
        });
        load.holderCount++;
        if (load.value == null) {
            queue.addLoad(load, workClass);
        }
        return load;
    }

    void release(GroupLoad load) {
        if (--load.holderCount == 0 && load.value != null) {
            remove(load);
        }
    }

    byte @Nullable [] findValue(GroupKind kind, Slice key) {
        GroupLoad load = find(kind, key);
        return load == null ? null : load.value;
    }

    /** Passes a write of {@code writtenKey} to the load of its group {@code key}, if there is one. */
    void applyWrite(GroupKind kind, Slice key, byte[] writtenKey, byte @Nullable [] after) {
        GroupLoad load = find(kind, key);
        if (load != null) {
            load.applyWrite(writtenKey, after);
        }
    }

    /** Ends a load with the result of {@link GroupLoad#readAll}, or with {@code failure}. */
    void finish(GroupLoad load, byte @Nullable [] loaded, @Nullable Throwable failure) {
        store.endLoad(load, loaded == null ? null : load.finish(loaded));
        if (load.holderCount == 0 || loaded == null) {
            remove(load);
        }
        load.waiters.forEach(waiter -> waiter.onLoadFinished(failure));
        load.waiters.clear();
    }

    private @Nullable GroupLoad find(GroupKind kind, Slice key) {
        return loads.isEmpty() ? null : loads.get(Name.of(kind, key));
    }

    private void remove(GroupLoad load) {
        loads.remove(Name.of(load.kind, Slice.of(load.key)), load);
    }
}
