package io.stratagraph.bench.run;

import io.stratagraph.bench.traffic.Schedule;
import java.util.concurrent.CompletableFuture;

/** Lets another thread follow the run of a single generator, lower its rate and end it early. Thread-safe. */
public final class TrafficControl {
    private final CompletableFuture<Void> measurementStart = new CompletableFuture<>();
    private volatile long measurementStartMicros;
    private volatile int maxRate = Integer.MAX_VALUE;
    private long stopMicros = Long.MAX_VALUE;

    /** Returns a future that completes when the warm-up ends. Its callbacks must not block. */
    public CompletableFuture<Void> getMeasurementStart() {
        return measurementStart;
    }

    /** Returns the time since the end of the warm-up. Its integer part is the index of the current window. */
    public double getElapsedSeconds() {
        return (EpochClock.getMicros() - measurementStartMicros) / 1e6;
    }

    /** Skips operations evenly, so that at most {@code rate} of them are sent per second. */
    public void setMaxRate(int rate) {
        maxRate = rate;
    }

    /** Ends the run with the operations that are due by now. */
    public synchronized void stopTraffic() {
        stopMicros = Math.min(stopMicros, EpochClock.getMicros());
    }

    void startMeasurement(long startMicros) {
        measurementStartMicros = startMicros;
        measurementStart.complete(null);
    }

    boolean skipsOperation(Schedule schedule, long operationIndex) {
        int rate = maxRate;
        return rate < schedule.rate() && operationIndex * rate % schedule.rate() >= rate;
    }

    /** A later stop does not lower the result below the count of the operations that were due before this call. */
    synchronized long getOperationCount(Schedule schedule) {
        return stopMicros == Long.MAX_VALUE ? schedule.operationCount() : schedule.countDueOperations(stopMicros);
    }
}
