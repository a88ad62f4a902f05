package io.stratagraph.bench.run;

import io.netty.channel.EventLoop;
import io.stratagraph.bench.check.WriteOutcomes;
import io.stratagraph.bench.client.Sender;
import io.stratagraph.bench.report.Measurements;
import io.stratagraph.bench.traffic.Queries;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.bench.traffic.RequestSampler;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one thread's share of a schedule, open loop: a request leaves at its intended time whether or not earlier ones
 * have returned, and its latency counts from that time through all retries. Confined to one event loop.
 */
final class SendLoop {
    /** Requests that fall due within this interval share a flush. */
    private static final long MIN_BURST_INTERVAL_MICROS = 500;

    /** On a cluster with long round trips, the interval is a share of the mean latency, since each flush is a packet. */
    private static final int BURSTS_PER_LATENCY = 32;

    private static final long MAX_BATCHING_INTERVAL_MICROS = 2_000;
    private static final long MAX_BURST_INTERVAL_MICROS = 10_000;
    /** Lets a loop that is behind its schedule read answers between bursts. */
    private static final int MAX_REQUESTS_PER_BURST = 128;

    private static final long FIRST_RETRY_DELAY_MICROS = 2_000;
    private static final int CHECK_BATCH_SIZE = 128;

    /** One operation, through all of its attempts. */
    private static final class Call {
        final Request request;
        final long intendedMicros;
        int endpointIndex;
        int retryCount;
        boolean isInFlight;
        boolean isDone;

        Call(Request request, long intendedMicros, int endpointIndex) {
            this.request = request;
            this.intendedMicros = intendedMicros;
            this.endpointIndex = endpointIndex;
        }
    }

    private final EventLoop loop;
    private final Sender sender;
    private final RunSettings settings;
    private final RunPlan plan;
    private final TrafficControl control;
    private final WriteOutcomes outcomes;
    private final CheckerPool checkers;
    private final WriteLog writes;
    private final RequestSampler sampler;
    private final Queries queries;
    private final long timeoutMicros;
    private final long indexStride;
    private final Measurements measurements;
    private final CompletableFuture<Measurements> result = new CompletableFuture<>();
    /** Calls in the order of their start, from the oldest that is not done. */
    private final ArrayDeque<Call> calls = new ArrayDeque<>();

    private List<CheckerPool.Answer> uncheckedReads = new ArrayList<>();
    private long nextIndex;
    private int nextEndpointIndex;
    private long meanLatencyMicros;

    SendLoop(
            EventLoop loop,
            Sender sender,
            RunSettings settings,
            RunPlan plan,
            TrafficControl control,
            WriteOutcomes outcomes,
            CheckerPool checkers,
            int loopIndex,
            int loopCount) {
        this.loop = loop;
        this.sender = sender;
        this.settings = settings;
        this.plan = plan;
        this.control = control;
        this.outcomes = outcomes;
        this.checkers = checkers;
        this.writes = outcomes.getWrites();
        this.sampler = new RequestSampler(writes, settings.startKeys());
        this.queries = new Queries(writes);
        this.timeoutMicros = settings.timeout().toNanos() / 1000;
        this.indexStride = (long) loopCount * settings.generatorCount();
        this.nextIndex = (long) loopIndex * settings.generatorCount() + settings.generatorIndex();
        this.measurements = new Measurements(settings.recordsWindows());
    }

    /** Starts sending. The future completes when every call has an answer or has failed. */
    CompletableFuture<Measurements> start() {
        loop.execute(() -> runGuarded(this::sendBurst));
        return result;
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error error) {
            result.completeExceptionally(error);
        }
    }

    private void sendBurst() {
        Schedule schedule = writes.getLastSchedule();
        long nowMicros = EpochClock.getMicros();
        long operationCount = control.getOperationCount(schedule);
        long dueCount = Math.min(operationCount, schedule.countDueOperations(nowMicros));
        int sentCount = 0;
        for (; sentCount < MAX_REQUESTS_PER_BURST && nextIndex < dueCount; nextIndex += indexStride) {
            if (!control.skipsOperation(schedule, nextIndex)) {
                sentCount++;
                nextEndpointIndex = (nextEndpointIndex + 1) & 0xFFFFFF;
                startCall(new Call(
                        sampler.getRequest(nextIndex),
                        schedule.getSendMicros(nextIndex),
                        sender.chooseEndpointIndex(nextEndpointIndex)));
            } else if (schedule.isWrite(nextIndex)) {
                outcomes.markRejected(schedule.getNextWrite(nextIndex));
            }
        }
        sender.flush();
        expireCalls(nowMicros);
        if (nextIndex >= operationCount && calls.isEmpty()) {
            submitChecks();
            result.complete(measurements);
        } else if (!result.isDone()) {
            long delayMicros = sentCount == MAX_REQUESTS_PER_BURST
                    ? 1
                    : Math.clamp(
                            schedule.getSendMicros(nextIndex) - nowMicros,
                            Math.clamp(
                                    meanLatencyMicros / BURSTS_PER_LATENCY,
                                    MIN_BURST_INTERVAL_MICROS,
                                    MAX_BATCHING_INTERVAL_MICROS),
                            MAX_BURST_INTERVAL_MICROS);
            loop.schedule(() -> runGuarded(this::sendBurst), delayMicros, TimeUnit.MICROSECONDS);
        }
    }

    private void expireCalls(long nowMicros) {
        for (Call call; (call = calls.peekFirst()) != null; calls.removeFirst()) {
            if (!call.isDone) {
                if (nowMicros < call.intendedMicros + timeoutMicros) {
                    return;
                }
                failCall(call, "Timeout", !call.isInFlight);
            }
        }
    }

    private void startCall(Call call) {
        calls.addLast(call);
        sendAttempt(call);
    }

    private void sendAttempt(Call call) {
        long sendMicros = EpochClock.getMicros();
        if (call.isDone || sendMicros >= call.intendedMicros + timeoutMicros) {
            return;
        }
        call.isInFlight = true;
        sender.send(call.endpointIndex, queries.buildQuery(call.request)).handle((results, error) -> {
            Runnable handler = () -> handleResponse(call, sendMicros, results, error);
            if (loop.inEventLoop()) {
                runGuarded(handler);
            } else {
                loop.execute(() -> runGuarded(handler));
            }
            // A stage that passed the error on would record a stack trace for each refusal.
            return null;
        });
    }

    private void handleResponse(Call call, long sendMicros, List<Object> results, @Nullable Throwable error) {
        call.isInFlight = false;
        if (call.isDone) {
            return;
        }
        if (error == null) {
            handleAnswer(call, sendMicros, results);
            return;
        }
        ErrorCode code = error instanceof StratagraphException failure ? failure.getCode() : ErrorCode.UNKNOWN_OUTCOME;
        boolean canRetry =
                code == ErrorCode.RETRYABLE || (code == ErrorCode.UNKNOWN_OUTCOME && !call.request.isWrite());
        if (canRetry && call.retryCount < settings.maxRetryCount()) {
            long delayMicros = FIRST_RETRY_DELAY_MICROS << Math.min(2 * call.retryCount, 8);
            call.retryCount++;
            call.endpointIndex++;
            measurements.recordRetry();
            // The next burst flushes it. A packet per retry would overload the network of a cluster that refuses
            // requests.
            loop.schedule(() -> runGuarded(() -> sendAttempt(call)), delayMicros, TimeUnit.MICROSECONDS);
        } else {
            failCall(call, String.valueOf(error.getMessage()), code != ErrorCode.UNKNOWN_OUTCOME);
        }
    }

    private void handleAnswer(Call call, long sendMicros, List<Object> results) {
        long receiveMicros = EpochClock.getMicros();
        Request request = call.request;
        call.isDone = true;
        meanLatencyMicros += (receiveMicros - sendMicros - meanLatencyMicros) / 256;
        measurements.recordSuccess(request.operation(), getSecond(call), receiveMicros - call.intendedMicros);
        CheckerPool.Answer answer = new CheckerPool.Answer(request, results, sendMicros, receiveMicros);
        if (request.isWrite()) {
            // This records the acknowledgement, which the checks of later reads require.
            checkers.checkNow(answer);
        } else {
            uncheckedReads.add(answer);
            if (uncheckedReads.size() == CHECK_BATCH_SIZE) {
                submitChecks();
            }
        }
        if (request.isWrite() && writes.isFollowedBySearch(request.key())) {
            startCall(new Call(sampler.getSearchAfterFlag(request.key()), receiveMicros, call.endpointIndex + 1));
            sender.flush();
        }
    }

    private void submitChecks() {
        checkers.checkLater(uncheckedReads);
        uncheckedReads = new ArrayList<>(CHECK_BATCH_SIZE);
    }

    private void failCall(Call call, String cause, boolean isNothingApplied) {
        call.isDone = true;
        if (call.request.isWrite() && isNothingApplied) {
            outcomes.markRejected(call.request.key());
        }
        measurements.recordFailure(call.request.operation(), getSecond(call), timeoutMicros, cause);
    }

    /** Returns the second of the measured interval in which the call was due; negative during the warm-up. */
    private int getSecond(Call call) {
        long startMicros = writes.getLastSchedule().getSendMicros(plan.warmUpOperationCount());
        return (int) Math.floorDiv(call.intendedMicros - startMicros, 1_000_000);
    }
}
