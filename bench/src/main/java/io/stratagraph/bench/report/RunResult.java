package io.stratagraph.bench.report;

/** The raw observations of one run; {@code edgeCount} includes the edges that all runs have added. */
public record RunResult(
        int rate,
        int durationSeconds,
        long edgeCount,
        int finalCheckCount,
        boolean areFinalChecksComplete,
        Measurements measurements,
        ResourceUsage usage) {}
