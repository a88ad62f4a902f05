package io.stratagraph.protocol.cluster;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * The cluster's recovery epoch, and how far it is from serving clients.
 *
 * <p>A Raft group can lose committed entries only in an election that no active majority decides. Each such election
 * therefore ends the epoch, and with it every snapshot. Requests carry the epoch of their snapshot, and a partition
 * serves only those of its own epoch.
 *
 * @param epoch a counter in the high half and a random number in the low half, so that a cluster that has lost its
 *     counter does not repeat an epoch. The counter of a confirmed map is at least the wall clock's second, so an epoch is also above
 *     those of a history that restored disks have abandoned
 * @param baseEpoch while {@link Phase#LOCATING}, the epoch of the confirmed map that the placements come from
 * @param baseMapVersion the version of that map
 */
public record Recovery(long epoch, Phase phase, long baseEpoch, long baseMapVersion) {
    /** The epoch of a new cluster and of the data of release 0.1.0. It ends with the first election. */
    public static final long FIRST_EPOCH = 0;

    public static final Recovery INITIAL = of(FIRST_EPOCH, Phase.SERVING);

    private static final long CLOCK_START_MILLIS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    /** Reached in 2088. It leaves 2^27 counter values for recoveries. */
    private static final long MAX_CLOCK_SECONDS = Integer.MAX_VALUE - (1L << 27);

    /** Front servers start transactions only while {@link #SERVING}. */
    public enum Phase {
        SERVING,

        /** The metadata partition may have lost changes of the map, so no replica is moved or deleted. */
        LOCATING,

        /** The partitions are suspended, and their commits are compared. */
        CHECKING,

        /** A partition has lost commits, and claims and edge halves are being reconciled. */
        REPAIRING
    }

    public static Recovery of(long epoch, Phase phase) {
        return new Recovery(epoch, phase, 0, 0);
    }

    /** Returns an epoch above {@code epoch}. */
    public static long createNextEpoch(long epoch, long random) {
        return ((epoch >>> Integer.SIZE) + 1) << Integer.SIZE | Integer.toUnsignedLong((int) random);
    }

    /** Returns the epoch that belongs to the wall time {@code epochMillis}, or {@link #FIRST_EPOCH} if that is out of range. */
    public static long getClockEpoch(long epochMillis) {
        long seconds = TimeUnit.MILLISECONDS.toSeconds(epochMillis - CLOCK_START_MILLIS);
        return seconds > 0 && seconds <= MAX_CLOCK_SECONDS ? seconds << Integer.SIZE : FIRST_EPOCH;
    }

    public boolean isServing() {
        return phase == Phase.SERVING;
    }

    /** Returns false while the placements and the schema may be outdated. */
    public boolean isMapConfirmed() {
        return phase != Phase.LOCATING;
    }

    /** Returns a sentence for clients and the operator. */
    public String describePhase() {
        return switch (phase) {
            case SERVING -> "The cluster serves requests.";
            case LOCATING, CHECKING ->
                "A majority of a partition's replicas has restarted. Requests resume once every partition has a leader and has been checked for lost writes; `cluster status` says if that needs you.";
            case REPAIRING ->
                "A partition has lost writes. Requests resume by themselves once unique claims and edge halves are reconciled.";
        };
    }
}
