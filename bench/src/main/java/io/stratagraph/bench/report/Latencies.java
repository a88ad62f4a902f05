package io.stratagraph.bench.report;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** A latency histogram with a precision of 1%, and the number of failures among its requests. Not thread-safe. */
public final class Latencies {
    static final Codec<Latencies> CODEC = Codec.of((writer, value) -> value.writeTo(writer), Latencies::readFrom);

    /** The request count, failures included, and the percentiles in milliseconds. */
    public record Summary(long count, long failureCount, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
        public static final String HEADER = "%-20s %11s %9s %9s %9s %9s %9s"
                .formatted("operation", "count", "failed", "p50 ms", "p99 ms", "p99.9 ms", "max ms");

        public String formatRow(String name) {
            return String.format(
                    Locale.ROOT,
                    "%-20s %,11d %,9d %9.2f %9.2f %9.2f %9.2f",
                    name,
                    count,
                    failureCount,
                    p50Ms,
                    p99Ms,
                    p999Ms,
                    maxMs);
        }
    }

    private final Histogram histogram = new Histogram(2);
    private long failureCount;

    public void record(long latencyMicros, boolean isFailure) {
        histogram.recordValue(latencyMicros);
        failureCount += isFailure ? 1 : 0;
    }

    void add(Latencies other) {
        histogram.add(other.histogram);
        failureCount += other.failureCount;
    }

    public Summary summarize() {
        return new Summary(
                histogram.getTotalCount(), failureCount, getMillis(50), getMillis(99), getMillis(99.9), getMillis(100));
    }

    /** Returns the number of requests that took at most {@code millis}. A failure counts with its timeout. */
    public long countWithin(int millis) {
        return histogram.getCountBetweenValues(0, millis * 1000L);
    }

    private double getMillis(double percentile) {
        return histogram.getValueAtPercentile(percentile) / 1000.0;
    }

    private void writeTo(ByteWriter writer) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        writer.writeBytes(Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer)));
        writer.writeVarLong(failureCount);
    }

    private static Latencies readFrom(ByteReader reader) {
        Latencies latencies = new Latencies();
        latencies.histogram.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(reader.readBytes()), 0));
        latencies.failureCount = reader.readVarLong();
        return latencies;
    }
}
