package io.stratagraph.storage.metadata;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.MetadataProtocol.Addresses;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.WriteBatch;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells from the stored addresses of the metadata replicas whether a data directory of release 0.1.0, which has no cluster id,
 * is another cluster's. If {@code --metadata} lists none of them, the directory is foreign or the whole cluster has moved. A
 * majority of the configured voters decides, by the addresses in their own directories.
 */
final class DirectoryOrigin {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryOrigin.class);
    private static final Codec<Addresses> CODEC = Codecs.forType(Addresses.class);
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private enum Verdict {
        SAME_CLUSTER,
        OTHER_CLUSTER,
        NO_RESPONSE
    }

    private final NodeRuntime runtime;
    private final NodeConfig config;
    private final KeyValueStore store;
    private final byte[] key;
    private final List<NodeAddress> storedAddresses;
    private final boolean needsCheck;

    /**
     * @param key where the addresses from before a move are kept, for the nodes that start later
     * @param addressSupplier returns the stored addresses of the metadata replicas
     */
    DirectoryOrigin(
            NodeRuntime runtime,
            NodeConfig config,
            KeyValueStore store,
            byte[] key,
            boolean hasIdentity,
            Supplier<List<NodeAddress>> addressSupplier) {
        this.runtime = runtime;
        this.config = config;
        this.store = store;
        this.key = key;
        this.storedAddresses = addressSupplier.get();
        this.needsCheck = !hasIdentity
                && !storedAddresses.isEmpty()
                && Collections.disjoint(storedAddresses, config.metadataVoters().values());
        runtime.getRpc()
                .register(
                        MetadataProtocol.GET_STORED_ADDRESSES,
                        (_, _) -> CompletableFuture.completedFuture(new Addresses(
                                Stream.concat(addressSupplier.get().stream(), readFormerAddresses().stream())
                                        .toList())));
    }

    /** Returns whether the node may open no replica before {@link #checkOrigin} has accepted its directory. */
    boolean needsCheck() {
        return needsCheck;
    }

    /** Runs {@code onAccepted} or takes the node out of service, as soon as a majority of the voters agrees. */
    void checkOrigin(Runnable onAccepted) {
        LOG.info(
                "The data directory was last used with metadata replicas at addresses={}; waiting for most nodes of --metadata to confirm that",
                storedAddresses);
        pollVoters(onAccepted);
    }

    private void pollVoters(Runnable onAccepted) {
        Futures.collectAll(config.metadataVoters().values().stream()
                        .map(this::fetchVerdict)
                        .toList())
                .thenAccept(verdicts -> runtime.getLoop().execute(() -> applyVerdicts(verdicts, onAccepted)));
    }

    private void applyVerdicts(List<Verdict> verdicts, Runnable onAccepted) {
        if (Collections.frequency(verdicts, Verdict.SAME_CLUSTER) > verdicts.size() / 2) {
            store.write(new WriteBatch().put(key, CODEC.toBytes(new Addresses(storedAddresses))));
            onAccepted.run();
        } else if (Collections.frequency(verdicts, Verdict.OTHER_CLUSTER) > verdicts.size() / 2) {
            runtime.failNode(
                    "The data directory of node=%s belongs to a cluster with metadata replicas at addresses=%s, unlike those of --metadata=%s. Correct --data-directory or --metadata; nothing was deleted. If both are right, move the directory aside and start with an empty one. Do not delete it: it holds the data of that cluster."
                            .formatted(config.name(), storedAddresses, config.metadataVoters()),
                    null);
        } else {
            runtime.getLoop().schedule(RETRY_DELAY_NANOS, () -> pollVoters(onAccepted));
        }
    }

    /** A voter with an empty directory cannot object. */
    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<Verdict> fetchVerdict(NodeAddress voter) {
        return runtime.getRpc()
                .call(voter, MetadataProtocol.GET_STORED_ADDRESSES, null, CALL_TIMEOUT_NANOS)
                .thenApply(other ->
                        !other.addresses().isEmpty() && Collections.disjoint(other.addresses(), storedAddresses)
                                ? Verdict.OTHER_CLUSTER
                                : Verdict.SAME_CLUSTER)
                .exceptionally(_ -> Verdict.NO_RESPONSE);
    }

    private List<NodeAddress> readFormerAddresses() {
        byte[] stored = store.get(key);
        return stored == null ? List.of() : CODEC.fromBytes(stored).addresses();
    }
}
