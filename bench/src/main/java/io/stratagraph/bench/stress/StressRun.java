package io.stratagraph.bench.stress;

import io.stratagraph.bench.report.ResourceMonitor;
import io.stratagraph.bench.report.ResourceMonitor.Sample;
import io.stratagraph.bench.report.ResourceUsage;
import io.stratagraph.bench.shapes.QueryShape;
import io.stratagraph.bench.stress.Outcome.Kind;
import io.stratagraph.bench.stress.StressRequest.Delivery;
import io.stratagraph.runtime.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs closed-loop clients of generated requests, and probes each front server with small writes meanwhile. */
public final class StressRun {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);
    private static final int PROBE_VERTEX_COUNT = 64;

    /** Each client's requests depend only on {@code seed}, its index, the graph's size, the templates and {@code maxTimeout}. */
    public record Settings(
            List<NodeAddress> endpoints,
            StressGraph graph,
            List<QueryShape> templates,
            long seed,
            int clientCount,
            Duration duration,
            Duration maxTimeout) {}

    private final Settings settings;
    private final Consumer<String> requestLog;

    // Guarded by this.
    private final Map<String, Long> outcomeCounts = new TreeMap<>();
    private final Map<String, Long> errorCounts = new TreeMap<>();
    private final List<String> unansweredRequests = new ArrayList<>();
    private long probeCount;
    private long failedProbeCount;
    private long maxProbeGapNanos;

    /** {@code requestLog} gets a line for each generated request and each failed probe. */
    public StressRun(Settings settings, Consumer<String> requestLog) {
        this.settings = settings;
        this.requestLog = requestLog;
    }

    public static List<QueryShape> readTemplates() {
        return QueryShape.readResource(StressRun.class, "requests.txt");
    }

    public StressReport runClients(ResourceMonitor monitor) throws InterruptedException, ExecutionException {
        Sample start = monitor.takeSample();
        long endNanos = System.nanoTime() + settings.duration().toNanos();
        SplittableRandom random = new SplittableRandom(settings.seed());
        List<Callable<Boolean>> clients = new ArrayList<>();
        for (int index = 0; index < settings.clientCount(); index++) {
            NodeAddress endpoint =
                    settings.endpoints().get(index % settings.endpoints().size());
            RequestGenerator generator =
                    new RequestGenerator(settings.graph(), settings.templates(), settings.maxTimeout(), random.split());
            clients.add(() -> {
                sendRequests(endpoint, generator, endNanos);
                return true;
            });
        }
        for (NodeAddress endpoint : settings.endpoints()) {
            clients.add(() -> {
                sendProbes(endpoint, endNanos);
                return true;
            });
        }
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<?> client : threads.invokeAll(clients)) {
                client.get();
            }
        }
        Sample end = monitor.takeSample();
        List<String> stoppedNodes =
                ResourceUsage.between(monitor.getProcessNames(), start, end).unmeasuredProcesses();
        return createReport(end.countElections(stoppedNodes) - start.countElections(stoppedNodes), stoppedNodes);
    }

    private void sendRequests(NodeAddress endpoint, RequestGenerator generator, long endNanos)
            throws InterruptedException {
        try (StressClient client = new StressClient(endpoint)) {
            while (System.nanoTime() < endNanos) {
                StressRequest request = generator.generateRequest();
                long startNanos = System.nanoTime();
                Outcome outcome = client.sendRequest(request);
                logOutcome(endpoint, request, outcome, startNanos);
                countOutcome(outcome);
                if (outcome.kind() == Kind.UNANSWERED) {
                    Thread.sleep(RECONNECT_DELAY);
                }
            }
        }
    }

    private void sendProbes(NodeAddress endpoint, long endNanos) throws InterruptedException {
        try (StressClient client = new StressClient(endpoint)) {
            long lastSuccessNanos = System.nanoTime();
            for (int number = 0; System.nanoTime() < endNanos; number++) {
                StressRequest probe = new StressRequest(
                        "probe",
                        "g.mergeV([(T.id): probeId, (T.label): 'stress_probe']).property('number', probeNumber).id()",
                        Map.of(
                                "probeId",
                                "stress-" + endpoint + "-" + number % PROBE_VERTEX_COUNT,
                                "probeNumber",
                                number),
                        Delivery.SCRIPT,
                        PROBE_TIMEOUT);
                long startNanos = System.nanoTime();
                Outcome outcome = client.sendRequest(probe);
                countProbe(outcome, System.nanoTime() - lastSuccessNanos);
                if (outcome.kind() == Kind.FINISHED) {
                    lastSuccessNanos = System.nanoTime();
                } else {
                    logOutcome(endpoint, probe, outcome, startNanos);
                }
                Thread.sleep(outcome.kind() == Kind.UNANSWERED ? RECONNECT_DELAY : PROBE_INTERVAL);
            }
        }
    }

    private synchronized void logOutcome(
            NodeAddress endpoint, StressRequest request, Outcome outcome, long startNanos) {
        String line =
                "request=\"%s\" endpoint=%s delivery=%s forcesFallback=%b timeoutMillis=%d durationMillis=%d %s %s"
                        .formatted(
                                request.name(),
                                endpoint,
                                request.delivery(),
                                request.script().startsWith(RequestGenerator.FALLBACK_SOURCE),
                                request.timeout().toMillis(),
                                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                                outcome.kind(),
                                outcome.detail());
        requestLog.accept(line);
        if (outcome.kind() == Kind.UNANSWERED) {
            unansweredRequests.add(line);
        }
    }

    private synchronized void countOutcome(Outcome outcome) {
        outcomeCounts.merge(outcome.kind().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
        if (outcome.kind() == Kind.REFUSED) {
            errorCounts.merge(outcome.detail().replaceAll("\\d+", "N"), 1L, Long::sum);
        }
    }

    private synchronized void countProbe(Outcome outcome, long gapNanos) {
        probeCount++;
        failedProbeCount += outcome.kind() == Kind.FINISHED ? 0 : 1;
        maxProbeGapNanos = Math.max(maxProbeGapNanos, gapNanos);
    }

    private synchronized StressReport createReport(long electionCount, List<String> stoppedNodes) {
        return new StressReport(
                outcomeCounts,
                errorCounts,
                unansweredRequests,
                probeCount,
                failedProbeCount,
                TimeUnit.NANOSECONDS.toMillis(maxProbeGapNanos),
                electionCount,
                stoppedNodes);
    }
}
