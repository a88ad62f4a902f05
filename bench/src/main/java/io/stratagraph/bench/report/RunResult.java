package io.stratagraph.bench.report;

/** The raw observations of one run; {@code edgeCount} includes the edges that all runs have added. */
public record RunResult(
        int rate,
        double durationSeconds,
        long edgeCount,
        int finalCheckCount,
        boolean areFinalChecksComplete,
        Measurements measurements,
        ResourceUsage usage) {

    /** Returns the observations of this run and of {@code later} as those of one run at their mean rate. */
    public RunResult append(RunResult later) {
        double totalSeconds = durationSeconds + later.durationSeconds;
        Measurements total = new Measurements(false);
        total.add(measurements);
        total.add(later.measurements);
        return new RunResult(
                (int) Math.round((rate * durationSeconds + later.rate * later.durationSeconds) / totalSeconds),
                totalSeconds,
                later.edgeCount,
                finalCheckCount + later.finalCheckCount,
                areFinalChecksComplete && later.areFinalChecksComplete,
                total,
                usage.append(later.usage, later.durationSeconds / totalSeconds));
    }
}
