package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.NameDictionary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one replica stores the edges of each label, and the labels whose existing edges an {@link
 * EdgeOrderMigration} has yet to move.
 *
 * <p>Each replica migrates at its own pace. A page cursor is a position in the stored order, so it carries an
 * <b>epoch</b> and is refused if edges may have moved across it, or if another migrating replica issued it. An edge that is
 * removed before its move stays in its old list for earlier snapshots, so replicas agree only on snapshots after their migrations.
 */
final class EdgeLayouts {
    /**
     * The stored part.
     *
     * @param changeCount the number of changes of {@code orders}; equal on all replicas
     */
    record State(long changeCount, List<EdgeOrder> orders, List<String> migratingLabels) {
        static final State INITIAL = new State(0, List.of(), List.of());
    }

    private final KeyLayout layout;
    private final Consumer<State> onChange;
    private final long instanceEpoch;
    private final Map<String, String> orderProperties = new HashMap<>();
    private final Map<Integer, Long> moveCountsByBucket = new HashMap<>();
    private State state;

    /** The highest commit timestamp when the last migration ended. A restart refuses all earlier snapshots. */
    private long migratedTimestamp;

    /** {@code instanceEpoch} is random; {@code onChange} stores a new state. */
    EdgeLayouts(KeyLayout layout, State state, long instanceEpoch, Consumer<State> onChange) {
        this.layout = layout;
        this.state = state;
        this.instanceEpoch = instanceEpoch;
        this.onChange = onChange;
        indexOrders();
    }

    /** Makes {@code orders} current. Returns true if that changed any label. */
    boolean setOrders(List<EdgeOrder> orders, NameDictionary names) {
        List<String> changedLabels = Stream.concat(state.orders.stream(), orders.stream())
                .filter(order -> state.orders.contains(order) != orders.contains(order))
                .map(EdgeOrder::label)
                .toList();
        if (changedLabels.isEmpty()) {
            return false;
        }
        TreeSet<String> migratingLabels = new TreeSet<>(state.migratingLabels);
        changedLabels.stream().filter(names::mayBeStored).forEach(migratingLabels::add);
        state = new State(state.changeCount + 1, orders, new ArrayList<>(migratingLabels));
        onChange.accept(state);
        indexOrders();
        return true;
    }

    @Nullable
    String getOrderProperty(String label) {
        return orderProperties.get(label);
    }

    boolean isMigrating(String label) {
        return state.migratingLabels.contains(label);
    }

    boolean isMigrating() {
        return !state.migratingLabels.isEmpty();
    }

    List<String> listMigratingLabels() {
        return state.migratingLabels;
    }

    void recordMove(byte[] edgeKey) {
        moveCountsByBucket.merge(layout.getBucket(edgeKey), 1L, Long::sum);
    }

    void finishMigration(long maxTimestamp) {
        migratedTimestamp = maxTimestamp;
        state = new State(state.changeCount, state.orders, List.of());
        onChange.accept(state);
        moveCountsByBucket.clear();
    }

    /** Returns the epoch for a cursor within the unit of {@code key}, in the snapshot at {@code timestamp}. */
    long getEpoch(byte[] key, long timestamp) {
        long localEpoch = instanceEpoch + (state.changeCount << 40);
        if (isMigrating()) {
            return localEpoch + moveCountsByBucket.getOrDefault(layout.getBucket(key), 0L);
        }
        return timestamp < migratedTimestamp ? localEpoch - 1 : state.changeCount;
    }

    /** Returns the current {@link #getEpoch} for any thread. */
    ToLongFunction<byte[]> copyEpochs(long timestamp) {
        EdgeLayouts copy = new EdgeLayouts(layout, state, instanceEpoch, onChange);
        copy.moveCountsByBucket.putAll(moveCountsByBucket);
        copy.migratedTimestamp = migratedTimestamp;
        return key -> copy.getEpoch(key, timestamp);
    }

    void checkEpoch(byte[] key, long timestamp, long cursorEpoch) {
        if (cursorEpoch != getEpoch(key, timestamp)) {
            throw StratagraphException.retryable(
                    "The edge order changed between two pages of a read: cursorEpoch=%d, currentEpoch=%d"
                            .formatted(cursorEpoch, getEpoch(key, timestamp)));
        }
    }

    private void indexOrders() {
        orderProperties.clear();
        state.orders.forEach(order -> orderProperties.put(order.label(), order.property()));
    }
}
