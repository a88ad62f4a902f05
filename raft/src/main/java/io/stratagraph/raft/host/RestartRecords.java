package io.stratagraph.raft.host;

import io.stratagraph.model.ClusterId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.raft.core.RestartRecord;
import io.stratagraph.runtime.BootStore;
import io.stratagraph.runtime.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RestartRecord}s of one loop's groups. They are named by cluster, node and group, so that they follow a group
 * to another log, and no other data directory of the node can bypass them. A node without a cluster id keeps none.
 */
final class RestartRecords {
    /** Part of the store's name, so that another format is never read. */
    private static final int FORMAT_VERSION = 1;

    private static final Codec<RestartRecord> CODEC = Codecs.forType(RestartRecord.class);

    private final NodeRuntime runtime;
    private final String nodeName;
    private Optional<BootStore> store = Optional.empty();
    private boolean isOpened;

    RestartRecords(NodeRuntime runtime, String nodeName) {
        this.runtime = runtime;
        this.nodeName = nodeName;
    }

    /** Returns no record whose process last ran long ago, since it may have returned with a snapshot of the machine's memory. */
    Optional<RestartRecord> readRecord(int groupId) {
        return openStore()
                .filter(opened -> !isExpired(opened, groupId))
                .map(opened -> opened.read(getSlot(groupId)))
                .filter(value -> value.length > 0)
                .map(CODEC::fromBytes);
    }

    /** Replaces the record of {@code groupId}, or deletes it if {@code record} is null. */
    void writeRecord(int groupId, @Nullable RestartRecord record) {
        openStore()
                .ifPresent(
                        opened -> opened.write(getSlot(groupId), record == null ? new byte[0] : CODEC.toBytes(record)));
    }

    /** Notes that the replica of {@code groupId} runs now. */
    void renewRecord(int groupId) {
        openStore()
                .ifPresent(opened -> opened.write(
                        getTimeSlot(groupId),
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(runtime.getEpochMillis())
                                .array()));
    }

    /** A record of release 0.4.0 has no time. */
    private boolean isExpired(BootStore opened, int groupId) {
        byte[] time = opened.read(getTimeSlot(groupId));
        return time.length == Long.BYTES
                && runtime.getEpochMillis() - ByteBuffer.wrap(time).getLong() > AbsenceMonitor.MAX_ABSENCE_MILLIS;
    }

    /** No group has an id below -1, so those slots are free. */
    private static int getTimeSlot(int groupId) {
        return getSlot(-3 - groupId);
    }

    private Optional<BootStore> openStore() {
        ClusterId clusterId = runtime.getRpc().getMembership().getClusterId();
        if (!isOpened && clusterId.isAssigned()) {
            isOpened = true;
            store = runtime.getDisk().openBootStore("%s-%s-v%d".formatted(clusterId, nodeName, FORMAT_VERSION));
        }
        return store;
    }

    private static int getSlot(int groupId) {
        return groupId >= 0 ? 2 * groupId : -2 * groupId - 1;
    }
}
