package io.stratagraph.front.server.request;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.compiler.Compilation;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The request metrics and the slow-query log of one lane. Neither holds any value of a query. */
public final class RequestMetrics {
    private static final Logger SLOW_QUERY_LOG = LoggerFactory.getLogger("io.stratagraph.front.SlowQueries");
    private static final long MIN_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(
                    1, 2, 5, 10, 20, 30, 50, 100, 250, 1_000, 5_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final Timer readTimer;
    private final Timer writeTimer;
    private final Map<ErrorCode, Counter> errorCounters = new EnumMap<>(ErrorCode.class);
    private final Counter overloadCounter;
    private final Counter generalPathCounter;
    private final Counter templateCounter;
    private final Counter forwardingCounter;
    private final MeterRegistry registry;
    private final long slowQueryNanos;
    private boolean hasLogged;
    private long lastLogNanos;
    private long unloggedCount;

    public RequestMetrics(MeterRegistry registry, Duration slowQueryThreshold) {
        this.registry = registry;
        this.readTimer = createTimer(registry, "read");
        this.writeTimer = createTimer(registry, "write");
        for (ErrorCode code : ErrorCode.values()) {
            errorCounters.put(
                    code,
                    Counter.builder("stratagraph.front.request.errors")
                            .tag("code", code.name())
                            .description("Failed requests, by error code")
                            .register(registry));
        }
        this.overloadCounter = Counter.builder("stratagraph.front.overload.refusals")
                .description("Requests refused before they started")
                .register(registry);
        this.generalPathCounter = Counter.builder("stratagraph.front.general.path.requests")
                .description("Requests that ran on TinkerPop's steps")
                .register(registry);
        this.templateCounter = Counter.builder("stratagraph.front.template.requests")
                .description("Requests whose plan was bound from a template")
                .register(registry);
        this.forwardingCounter = Counter.builder("stratagraph.front.forwarded.requests")
                .description("Requests that a busy lane passed to another lane")
                .register(registry);
        // A metric without a series is not exported.
        getFallbackCounter(registry, "match");
        this.slowQueryNanos = slowQueryThreshold.toNanos();
    }

    private static Timer createTimer(MeterRegistry registry, String kind) {
        return Timer.builder("stratagraph.front.requests")
                .tag("kind", kind)
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .description("Latency of requests, by kind")
                .register(registry);
    }

    public void recordError(ErrorCode code) {
        Objects.requireNonNull(errorCounters.get(code)).increment();
    }

    public void recordTemplateMatch() {
        templateCounter.increment();
    }

    public void recordForwarding() {
        forwardingCounter.increment();
    }

    public void recordOverload() {
        overloadCounter.increment();
    }

    /** {@code step} is a name from Gremlin's fixed vocabulary, which bounds the number of series. */
    void recordFallback(String step) {
        getFallbackCounter(registry, step).increment();
        generalPathCounter.increment();
    }

    private static Counter getFallbackCounter(MeterRegistry registry, String step) {
        return Counter.builder("stratagraph.front.fallbacks")
                .description("Requests that ran on TinkerPop's steps, by the step that the executor lacks")
                .tag("step", step)
                .register(registry);
    }

    public void recordCompletion(QueryRequest request, long startNanos, long endNanos, String outcome) {
        Query query = request.query();
        long durationNanos = endNanos - startNanos;
        (query.isMutating() ? writeTimer : readTimer).record(durationNanos, TimeUnit.NANOSECONDS);
        if (durationNanos < slowQueryNanos) {
            return;
        }
        // During an outage every request is slow, and logging each would add to it.
        if (hasLogged && endNanos - lastLogNanos < MIN_LOG_INTERVAL_NANOS) {
            unloggedCount++;
            return;
        }
        SLOW_QUERY_LOG.warn(
                "Slow query: durationMillis={} outcome={} unloggedBefore={} fallbackStep={} query={}",
                TimeUnit.NANOSECONDS.toMillis(durationNanos),
                outcome,
                unloggedCount,
                request.compilation() instanceof Compilation.Fallback fallback ? fallback.step() : "none",
                query.describeShape());
        hasLogged = true;
        lastLogNanos = endNanos;
        unloggedCount = 0;
    }
}
