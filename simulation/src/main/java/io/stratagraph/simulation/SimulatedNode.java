package io.stratagraph.simulation;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One machine: an address, a disk that outlives processes, and at most one running process. */
public final class SimulatedNode {
    /** The durable content of a disk at one moment. It can be restored any number of times. */
    public static final class DiskImage {
        private final SimulatedVolume volume;

        private DiskImage(SimulatedVolume volume) {
            this.volume = volume;
        }
    }

    private final Simulation simulation;
    private final NodeAddress address;
    private final SplittableRandom random;
    private final Map<String, Map<Integer, byte[]>> bootValues = new HashMap<>();
    private final CostMeter costMeter = new CostMeter();
    private SimulatedVolume volume = new SimulatedVolume();
    private @Nullable SimulatedProcess process;
    private @Nullable String failureMessage;
    private @Nullable String expectedFailure;
    private LoopConditions loopConditions = LoopConditions.DEFAULT;
    private boolean isPoweredOn = true;
    private boolean isDiskFull;
    private boolean isSyncFailing;
    private long minSyncNanos = 100_000;
    private long maxSyncNanos = 2_000_000;
    private long diskCapacityBytes = Long.MAX_VALUE;
    private int slowSenderCount;
    private long slowReceiveStartNanos;
    private Duration wallClockError = Duration.ZERO;

    SimulatedNode(Simulation simulation, NodeAddress address, SplittableRandom random) {
        this.simulation = simulation;
        this.address = address;
        this.random = random;
    }

    public String getName() {
        return address.host();
    }

    public CostMeter getCostMeter() {
        return costMeter;
    }

    public NodeAddress getAddress() {
        return address;
    }

    /** Starts a new process and returns its runtime. Objects of an earlier process never run again. */
    public NodeRuntime start() {
        return start(1);
    }

    /** Starts a process with {@code loopCount} loops, and returns the runtime of the first. */
    public NodeRuntime start(int loopCount) {
        checkStopped();
        isPoweredOn = true;
        failureMessage = null;
        process = new SimulatedProcess(simulation, this, loopCount, random.split());
        return process.getRuntimes().getFirst();
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Acts like {@code kill -9}: connections close and stores lose unflushed batches, but the page cache and boot stores survive. */
    public void kill() {
        if (process != null) {
            process.stop(true);
            process = null;
            volume.loseUnflushedBatches(random);
        }
    }

    /** Cuts the power: peers hear nothing, and unsynced writes are lost or torn. */
    public void crash() {
        if (process != null) {
            process.stop(false);
            process = null;
        }
        isPoweredOn = false;
        bootValues.clear();
        volume.loseUnflushedBatches(random);
        volume.loseUnsyncedWrites(random);
    }

    /** Freezes the process. Its messages queue up and its clock keeps running. */
    public void pause() {
        if (process != null) {
            process.forEachLoop(SimulatedLoop::pause);
        }
    }

    /** Freezes one random loop of the process until {@link #resume}, while the others run. */
    public void pauseRandomLoop() {
        if (process != null) {
            process.getRuntimes()
                    .get(random.nextInt(process.getRuntimes().size()))
                    .getLoop()
                    .pause();
        }
    }

    /** The memory limit applies from the next start. */
    public void setLoopConditions(LoopConditions conditions) {
        loopConditions = conditions;
    }

    public LoopConditions getLoopConditions() {
        return loopConditions;
    }

    public void resume() {
        if (process != null) {
            process.forEachLoop(SimulatedLoop::resume);
        }
    }

    public boolean isPaused() {
        return process != null
                && process.getRuntimes().stream()
                        .anyMatch(runtime -> runtime.getLoop().isPaused());
    }

    /** Moves the process's clock forward by {@code jump} and lets it run at {@code rate} times the true rate. */
    public void adjustClock(Duration jump, double rate) {
        if (process != null) {
            process.forEachLoop(loop -> loop.adjustClock(jump.toNanos(), rate));
        }
    }

    /** Makes the wall clock differ from {@link Simulation#getEpochMillis} by {@code error}, also in later processes. */
    public void setWallClockError(Duration error) {
        wallClockError = error;
    }

    long getEpochMillis() {
        return simulation.getEpochMillis() + wallClockError.toMillis();
    }

    /** Delays what {@code sender} sends to this node until {@code duration} has passed, as a large frame on a slow link would. */
    public void receiveSlowly(SimulatedNode sender, Duration duration) {
        List<SimulatedMessage> delayed = new ArrayList<>();
        Cancellable interception = simulation
                .getNetwork()
                .addInterceptor(message -> message.getSource().equals(sender)
                        && message.getTarget().equals(this)
                        && delayed.add(message));
        slowSenderCount++;
        slowReceiveStartNanos = simulation.getScheduler().getNanos();
        simulation.schedule(duration.toNanos(), () -> {
            slowSenderCount--;
            interception.cancel();
            delayed.forEach(SimulatedMessage::deliver);
        });
    }

    long getSlowReceiveStartNanos() {
        return slowReceiveStartNanos;
    }

    boolean isReceivingSlowly() {
        return slowSenderCount > 0;
    }

    /** Closes every connection of the process, as a middlebox would. */
    public void resetConnections() {
        if (process != null) {
            process.closeConnections();
        }
    }

    public DiskImage captureDisk() {
        return new DiskImage(volume.copyDurableState());
    }

    /** Replaces the disk of this stopped node with an old one. */
    public void restoreDisk(DiskImage image) {
        checkStopped();
        volume = image.volume.copyDurableState();
    }

    /** Returns an action that gives this stopped node its present disk and boot stores again, as a snapshot of a machine's memory does. */
    public Runnable captureMachine() {
        DiskImage disk = captureDisk();
        Map<String, Map<Integer, byte[]>> oldBootValues = new HashMap<>();
        bootValues.forEach((storeName, values) -> oldBootValues.put(storeName, new HashMap<>(values)));
        return () -> {
            restoreDisk(disk);
            bootValues.clear();
            bootValues.putAll(oldBootValues);
        };
    }

    /** Replaces the disk of this stopped node with an empty one. */
    public void wipeDisk() {
        checkStopped();
        volume = new SimulatedVolume();
    }

    /** Inverts one byte of a file, on disk and in the page cache. */
    public void corruptFile(String name, long position) {
        volume.openFile(name).invertByte(position);
    }

    /** Inverts a random byte in the written part of a random file, if there is one. */
    public void corruptRandomByte() {
        List<SimulatedInode> files =
                List.copyOf(volume.getDirectory().getCurrent().values());
        if (!files.isEmpty()) {
            SimulatedInode file = files.get(random.nextInt(files.size()));
            file.invertByte(random.nextLong(file.getContent().getAllocatedSize() + 1));
        }
    }

    /** Sets the size from which the reported free space is derived. Writes beyond it still succeed. */
    public void setDiskCapacityBytes(long byteCount) {
        diskCapacityBytes = byteCount;
    }

    long getDiskCapacityBytes() {
        return diskCapacityBytes;
    }

    /** While {@code isFull}, every write fails and takes the node out of service. */
    public void setDiskFull(boolean isFull) {
        isDiskFull = isFull;
    }

    /** While {@code isFailing}, a sync of a file writes nothing, now or later, and takes the node out of service. */
    public void setSyncFailing(boolean isFailing) {
        isSyncFailing = isFailing;
    }

    public void setSyncLatency(Duration min, Duration max) {
        minSyncNanos = min.toNanos();
        maxSyncNanos = max.toNanos();
    }

    /** Makes {@link NodeRuntime#failNode} kill only this node, where it would otherwise fail the simulation. */
    public void expectFailure() {
        expectFailure("");
    }

    /** Like {@link #expectFailure()}, only for a message that contains {@code messagePart}. */
    public void expectFailure(String messagePart) {
        expectedFailure = messagePart;
    }

    /** Reverts {@link #expectFailure}. */
    public void forbidFailure() {
        expectedFailure = null;
    }

    /** Returns the message with which the last process took itself out of service, if it did. */
    public Optional<String> getFailureMessage() {
        return Optional.ofNullable(failureMessage);
    }

    @Override
    public String toString() {
        return getName();
    }

    void fail(String message, @Nullable Throwable cause) {
        failureMessage = message;
        kill();
        if (expectedFailure == null || !message.contains(expectedFailure)) {
            simulation.reportFailure("Node %s failed: %s".formatted(getName(), message), cause);
        }
    }

    void checkDiskSpace() {
        if (isDiskFull) {
            IOException cause = new IOException("No space left on device");
            fail("Cannot write to the data directory: " + cause.getMessage(), cause);
            throw new UncheckedIOException(cause);
        }
    }

    boolean isSyncFailing() {
        return isSyncFailing;
    }

    long drawSyncNanos() {
        return random.nextLong(minSyncNanos, maxSyncNanos + 1);
    }

    @Nullable
    SimulatedProcess getProcess() {
        return process;
    }

    Map<Integer, byte[]> getBootValues(String storeName) {
        return bootValues.computeIfAbsent(storeName, _ -> new HashMap<>());
    }

    SimulatedVolume getVolume() {
        return volume;
    }

    boolean isPoweredOn() {
        return isPoweredOn;
    }

    private void checkStopped() {
        if (process != null) {
            throw new IllegalStateException("Node %s is running: kill or crash it first".formatted(getName()));
        }
    }
}
