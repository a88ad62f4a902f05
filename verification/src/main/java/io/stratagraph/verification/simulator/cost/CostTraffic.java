package io.stratagraph.verification.simulator.cost;

import io.stratagraph.bench.check.AnswerChecker;
import io.stratagraph.bench.check.GeneratedIndexes;
import io.stratagraph.bench.check.WriteOutcomes;
import io.stratagraph.bench.check.WrongAnswerException;
import io.stratagraph.bench.client.Query;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.Mix;
import io.stratagraph.bench.traffic.Category;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.Queries;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.bench.traffic.RequestSampler;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The requests of one measurement of a mix, which do not depend on the simulator's seed, and the checker of their answers. */
final class CostTraffic {
    private static final long EDGE_COUNT = 40_000;

    /** With 0.04 writes per edge, the most frequent keys have reached the limits of the traversals. */
    private static final int WARM_UP_COUNT = 6_000;

    /** A burst of one search makes the index nodes copy its index to their heaps, which must not count as a later search's cost. */
    private static final int SEARCH_WARM_UP_COUNT = 100;

    private static final int MIXED_COUNT = 3_000;
    private static final int CONCURRENT_COUNT = 500;
    private static final int SEQUENTIAL_COUNT = 100;

    /** Has enough requests of the rarest operation. */
    private static final Schedule SCHEDULE = new Schedule(1, 0, 1_800_000_000_000_000L, 20_000, 130_000, 1);

    /** The requests of one row: those that are sent at a fixed rate, and those that are sent one at a time. */
    record Sample(String name, List<Request> concurrentRequests, List<Request> sequentialRequests) {
        Sample(String name, List<Request> requests) {
            this(name, requests.subList(SEQUENTIAL_COUNT, requests.size()), requests.subList(0, SEQUENTIAL_COUNT));
        }
    }

    private final Dataset dataset;
    private final List<List<Request>> warmUpBursts = new ArrayList<>();
    private final List<Sample> samples = new ArrayList<>();
    private final Queries queries;
    private final AnswerChecker checker;

    CostTraffic(Mix mix) {
        this.dataset = new Dataset(new DatasetSpec(EDGE_COUNT, 1, mix.getDefaultIdFormat(), mix));
        WriteLog writes = new WriteLog(dataset, List.of(SCHEDULE));
        this.queries = new Queries(writes);
        List<Request> requests = LongStream.range(0, SCHEDULE.operationCount())
                .mapToObj(new RequestSampler(writes)::getRequest)
                .toList();
        warmUpBursts.add(requests.subList(0, WARM_UP_COUNT));
        int mixedEnd = WARM_UP_COUNT + SEQUENTIAL_COUNT + MIXED_COUNT;
        samples.add(new Sample(mix + "/mixed", requests.subList(WARM_UP_COUNT, mixedEnd)));
        WriteOutcomes outcomes = new WriteOutcomes(writes);
        for (Operation operation : Operation.values()) {
            if (operation.isScheduled()) {
                List<Request> matches = requests.stream()
                        .skip(mixedEnd)
                        .filter(request -> request.operation() == operation)
                        .toList();
                int count = SEQUENTIAL_COUNT + CONCURRENT_COUNT;
                samples.add(
                        new Sample(mix + "/" + operation.name().toLowerCase(Locale.ROOT), matches.subList(0, count)));
                if (operation.getCategory() == Category.SEARCH) {
                    warmUpBursts.add(matches.subList(count, count + SEARCH_WARM_UP_COUNT));
                }
                matches.stream()
                        .skip(count)
                        .filter(Request::isWrite)
                        .forEach(unsent -> outcomes.markRejected(unsent.key()));
            }
        }
        this.checker = new AnswerChecker(new GeneratedIndexes(dataset), outcomes, 0);
    }

    Dataset getDataset() {
        return dataset;
    }

    List<List<Request>> getWarmUpBursts() {
        return warmUpBursts;
    }

    /** Returns the whole mix, and then each operation alone. */
    List<Sample> getSamples() {
        return samples;
    }

    Query buildQuery(Request request) {
        return queries.buildQuery(request);
    }

    /** Throws if the answer is wrong. The writes are sent out of their order, so the checker's clock starts after all of them were due. */
    void checkAnswer(Request request, List<Object> results, long sendNanos, long receiveNanos) {
        long originMicros = SCHEDULE.getSendMicros(SCHEDULE.operationCount());
        try {
            checker.checkDuringRun(
                    request,
                    results,
                    originMicros + TimeUnit.NANOSECONDS.toMicros(sendNanos),
                    originMicros + TimeUnit.NANOSECONDS.toMicros(receiveNanos));
        } catch (WrongAnswerException exception) {
            throw new IllegalStateException(
                    "Wrong answer to %s: %s".formatted(request, exception.getMessage()), exception);
        }
    }
}
