package io.stratagraph.bench.report;

import io.stratagraph.bench.traffic.Category;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What one thread observed, or the sum over threads and generator processes. Not thread-safe.
 *
 * <p>Latencies and failures count only in the measured interval. Wrong answers count whenever they occur.
 */
public final class Measurements {
    private static final int CATEGORY_COUNT = Category.values().length;
    private static final int MAX_EXAMPLE_COUNT = 10;
    private static final int MAX_CAUSE_LENGTH = 160;
    private static final Pattern NUMBER = Pattern.compile("[0-9][0-9a-f-]*");
    private static final Codec<Map<String, Long>> CAUSES_CODEC =
            Codecs.forMap(Codecs.STRING, Codecs.forType(Long.class));

    private final boolean recordsWindows;
    private final List<Latencies> byOperation =
            Stream.generate(Latencies::new).limit(Operation.values().length).toList();
    /** Element {@code second * CATEGORY_COUNT + category}. */
    private final List<Latencies> byWindow = new ArrayList<>();

    private final Map<String, Long> failureCauses = new TreeMap<>();
    private final List<String> wrongAnswerExamples = new ArrayList<>();
    private long wrongAnswerCount;
    private long partialCheckCount;
    private long retryCount;

    public Measurements(boolean recordsWindows) {
        this.recordsWindows = recordsWindows;
    }

    /** Records an answer to a request that was due in {@code second}, which is negative during the warm-up. */
    public void recordSuccess(Operation operation, int second, long latencyMicros) {
        recordOutcome(operation, second, latencyMicros, false);
    }

    /** Records a refusal or a timeout. It counts in the percentiles with the latency {@code timeoutMicros}. */
    public void recordFailure(Operation operation, int second, long timeoutMicros, String cause) {
        recordOutcome(operation, second, timeoutMicros, true);
        if (second >= 0) {
            String prefix = cause.substring(0, Math.min(cause.length(), MAX_CAUSE_LENGTH));
            addFailureCause(NUMBER.matcher(prefix).replaceAll("N"), 1);
        }
    }

    public void recordWrongAnswer(String description) {
        wrongAnswerCount++;
        addWrongAnswerExample(description);
    }

    public void recordPartialCheck() {
        partialCheckCount++;
    }

    public void recordRetry() {
        retryCount++;
    }

    private void recordOutcome(Operation operation, int second, long latencyMicros, boolean isFailure) {
        if (second < 0) {
            return;
        }
        byOperation.get(operation.ordinal()).record(latencyMicros, isFailure);
        if (recordsWindows && operation.isScheduled()) {
            getWindow(second, operation.getCategory()).record(latencyMicros, isFailure);
        }
    }

    private void addFailureCause(String cause, long count) {
        boolean hasRoom = failureCauses.size() < MAX_EXAMPLE_COUNT || failureCauses.containsKey(cause);
        failureCauses.merge(hasRoom ? cause : "Other causes", count, Long::sum);
    }

    private void addWrongAnswerExample(String description) {
        if (wrongAnswerExamples.size() < MAX_EXAMPLE_COUNT) {
            wrongAnswerExamples.add(description);
        }
    }

    public void add(Measurements other) {
        for (int index = 0; index < byOperation.size(); index++) {
            byOperation.get(index).add(other.byOperation.get(index));
        }
        for (int index = 0; index < other.byWindow.size(); index++) {
            getWindow(index).add(other.byWindow.get(index));
        }
        other.failureCauses.forEach(this::addFailureCause);
        other.wrongAnswerExamples.forEach(this::addWrongAnswerExample);
        wrongAnswerCount += other.wrongAnswerCount;
        partialCheckCount += other.partialCheckCount;
        retryCount += other.retryCount;
    }

    Latencies getLatencies(Operation operation) {
        return byOperation.get(operation.ordinal());
    }

    int getWindowCount() {
        return Math.ceilDiv(byWindow.size(), CATEGORY_COUNT);
    }

    public Latencies getWindow(int second, Category category) {
        return getWindow(second * CATEGORY_COUNT + category.ordinal());
    }

    private Latencies getWindow(int index) {
        while (byWindow.size() <= index) {
            byWindow.add(new Latencies());
        }
        return byWindow.get(index);
    }

    Map<String, Long> getFailureCauses() {
        return Collections.unmodifiableMap(failureCauses);
    }

    List<String> getWrongAnswerExamples() {
        return Collections.unmodifiableList(wrongAnswerExamples);
    }

    long getWrongAnswerCount() {
        return wrongAnswerCount;
    }

    long getPartialCheckCount() {
        return partialCheckCount;
    }

    long getRetryCount() {
        return retryCount;
    }

    public byte[] toBytes() {
        ByteWriter writer = new ByteWriter();
        writer.writeList(byOperation, Latencies.CODEC);
        writer.writeList(byWindow, Latencies.CODEC);
        CAUSES_CODEC.encode(writer, failureCauses);
        writer.writeList(wrongAnswerExamples, Codecs.STRING);
        writer.writeVarLong(wrongAnswerCount);
        writer.writeVarLong(partialCheckCount);
        writer.writeVarLong(retryCount);
        return writer.toByteArray();
    }

    public static Measurements fromBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        Measurements measurements = new Measurements(true);
        List<Latencies> latencies = reader.readList(Latencies.CODEC);
        for (int index = 0; index < latencies.size(); index++) {
            measurements.byOperation.get(index).add(latencies.get(index));
        }
        measurements.byWindow.addAll(reader.readList(Latencies.CODEC));
        measurements.failureCauses.putAll(CAUSES_CODEC.decode(reader));
        measurements.wrongAnswerExamples.addAll(reader.readList(Codecs.STRING));
        measurements.wrongAnswerCount = reader.readVarLong();
        measurements.partialCheckCount = reader.readVarLong();
        measurements.retryCount = reader.readVarLong();
        return measurements;
    }
}
