package io.stratagraph.bench.run;

import io.stratagraph.bench.check.AnswerChecker;
import io.stratagraph.bench.check.WrongAnswerException;
import io.stratagraph.bench.client.RequestFailure;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.report.Measurements;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.Queries;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.bench.traffic.RequestSampler;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks reads after all writes have ended, through the stock driver, when every acknowledged write is required and
 * every rejected one forbidden. Nine in ten reads follow the traffic's mix; the others look up a write of the last run.
 */
final class FinalChecks {
    private static final Logger LOGGER = LoggerFactory.getLogger(FinalChecks.class);
    private static final int CONCURRENCY = 16;
    private static final int READS_PER_WRITE_LOOKUP = 10;

    private final StockSender sender;
    private final AnswerChecker checker;
    private final WriteLog writes;
    private final RequestSampler sampler;
    private final Queries queries;
    private volatile boolean isAborted;

    FinalChecks(StockSender sender, AnswerChecker checker) {
        this.sender = sender;
        this.checker = checker;
        this.writes = checker.getOutcomes().getWrites();
        this.sampler = new RequestSampler(writes);
        this.queries = new Queries(writes);
    }

    /**
     * Runs {@code checkCount} checks, different ones for each generator, and records the wrong answers.
     *
     * @return the number of checks that were answered; the rest are skipped once the cluster stops answering
     */
    int run(int checkCount, int generatorIndex, Measurements measurements) {
        try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENCY)) {
            List<CompletableFuture<Boolean>> checks = IntStream.range(0, checkCount)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> !isAborted
                                    && runCheck(index, createRequest(index, checkCount, generatorIndex), measurements),
                            executor))
                    .toList();
            return (int) checks.stream().filter(CompletableFuture::join).count();
        }
    }

    private Request createRequest(int index, int checkCount, int generatorIndex) {
        Schedule schedule = writes.getLastSchedule();
        long writeCount = (long) schedule.getEndWrite() - schedule.firstWrite();
        if (index % READS_PER_WRITE_LOOKUP == 0 && writeCount > 0) {
            return createWriteLookup(
                    schedule.firstWrite() + (int) ((writeCount * index / checkCount + generatorIndex) % writeCount));
        }
        long operationIndex = schedule.operationCount() + (long) generatorIndex * checkCount + index;
        long endMillis = schedule.getSendMicros(schedule.operationCount()) / 1000;
        return checker.toExactRequest(sampler.getRead(operationIndex, endMillis));
    }

    private Request createWriteLookup(int write) {
        int account = writes.getAccount(write);
        return switch (writes.getOperation(write)) {
            case ADD_PAYMENT ->
                new Request(Operation.HOURLY_TOTAL, account, writes.getTimeMillis(write), Long.MAX_VALUE);
            case LINK_DEVICE ->
                new Request(
                        Operation.IP_RANGE,
                        writes.getTarget(write),
                        writes.getIpNumber(write),
                        writes.getIpNumber(write) + 1);
            case MERGE_ACCOUNT -> new Request(Operation.BY_EMAIL, account);
            default -> sampler.getSearchAfterFlag(write);
        };
    }

    /** Returns whether the request was answered. */
    private boolean runCheck(int endpointIndex, Request request, Measurements measurements) {
        Traversal<?, ?> traversal =
                queries.buildQuery(request).buildTraversal(EmptyGraph.instance().traversal());
        try {
            checker.checkAfterRun(request, sender.executeWithFailover(endpointIndex, traversal));
        } catch (WrongAnswerException exception) {
            synchronized (measurements) {
                measurements.recordWrongAnswer("After the writes: " + request + ": " + exception.getMessage());
            }
        } catch (RequestFailure failure) {
            LOGGER.warn("A final check got no answer: {}: {}", request, failure.getMessage());
            isAborted = true;
            return false;
        }
        return true;
    }
}
