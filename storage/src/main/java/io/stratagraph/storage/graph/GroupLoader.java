package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects groups that are missing from the cache and loads them as one batch on a background thread. */
final class GroupLoader {
    private final EventLoop loop;
    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final GroupCache cache;
    private final VersionedStore store;
    private final ByteWriter keyWriter = new ByteWriter();
    private List<byte[]> missingKeys = new ArrayList<>();

    GroupLoader(EventLoop loop, KeyValueReader disk, KeyLayout layout, GroupCache cache, VersionedStore store) {
        this.loop = loop;
        this.disk = disk;
        this.layout = layout;
        this.cache = cache;
        this.store = store;
    }

    void request(KeySpace space, ElementId vertex) {
        layout.writeGroupKey(keyWriter, space, vertex);
        request(Slice.of(keyWriter));
    }

    void request(ClaimKey claim) {
        request(Slice.of(layout.getClaimKey(claim)));
    }

    /** Loads the requested groups. Returns null if all were cached. A failure surfaces when the group is read. */
    @Nullable
    CompletableFuture<Void> loadRequested() {
        if (missingKeys.isEmpty()) {
            return null;
        }
        List<byte[]> keys = missingKeys;
        missingKeys = new ArrayList<>();
        store.countPrefetchedMisses(keys.size());
        long loadAddress = store.getWrittenAddress();
        return loop.runInBackground(
                        () -> keys.stream().map(key -> cache.load(disk, key)).toList())
                .handle((values, failure) -> {
                    for (int index = 0; failure == null && index < keys.size(); index++) {
                        store.offerLoadedGroup(keys.get(index), values.get(index), loadAddress);
                    }
                    return null;
                });
    }

    private void request(Slice groupKey) {
        if (!cache.contains(groupKey)) {
            missingKeys.add(groupKey.toByteArray());
        }
    }
}
