package io.stratagraph.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.data.Mix;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.load.DatasetBatches;
import io.stratagraph.bench.load.GremlinBatches;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.Queries;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.bench.traffic.RequestSampler;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import io.stratagraph.client.load.BatchSender;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.client.load.ProgressBar;
import io.stratagraph.protocol.load.LoadResult;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerGraph;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the traffic on TinkerGraph as the reference, on simulated time, with and without deliberate faults. */
@Tag("slow")
@ParameterizedClass
@EnumSource(Mix.class)
class AnswerCheckerTest {
    private static final Schedule SCHEDULE = new Schedule(5, 0, 1_800_000_000_000_000L, 100, 4_000, 1);
    private static final List<Long> WRITE_RESULT = List.of(1L);

    private final Dataset dataset;
    private final GeneratedIndexes generated;
    private final WriteLog writes;
    private final WriteOutcomes outcomes;
    private final RequestSampler sampler;
    private final Queries queries;
    private final TinkerGraph graph = TinkerGraph.open();
    private long expiredBeforeMillis;

    AnswerCheckerTest(Mix mix) {
        this.dataset = new Dataset(new DatasetSpec(8_000, 3, IdFormat.STRING, mix));
        this.generated = new GeneratedIndexes(dataset);
        this.writes = new WriteLog(dataset, List.of(SCHEDULE));
        this.outcomes = new WriteOutcomes(writes);
        this.sampler = new RequestSampler(writes);
        this.queries = new Queries(writes);
    }

    @BeforeEach
    void loadGraph() throws InterruptedException {
        graph.createIndex("email", Vertex.class);
        GraphTraversalSource g = graph.traversal();
        BatchSender sender = new BatchSender(List.of(batch -> {
            GremlinBatches.buildTraversal(g, batch).iterate();
            return LoadResult.EMPTY;
        }));
        try (BulkLoader loader =
                new BulkLoader(sender, new ProgressBar(new PrintWriter(Writer.nullWriter())), 1, 1, false)) {
            new DatasetBatches(dataset, GremlinBatches.BATCH_ROW_COUNT).loadGraph(loader);
        }
    }

    @Test
    void acceptsEveryAnswerOfTheReference() {
        assertThat(runTraffic((request, _) -> executeRequest(request))).isEmpty();
        assertThat(runFinalChecks()).isEmpty();
    }

    @Test
    void acceptsUnacknowledgedWritesWhetherOrNotTheyApply() {
        assertThat(runTraffic((request, index) -> {
                    if (!request.isWrite() || index % 3 == 0) {
                        return executeRequest(request);
                    }
                    if (index % 3 == 1) {
                        executeRequest(request);
                    }
                    return null;
                }))
                .isEmpty();
        assertThat(runFinalChecks()).isEmpty();
    }

    @Test
    void acceptsOnlyTheRemovalOfExpiredPayments() {
        expiredBeforeMillis = 1_703_000_000_000L;
        graph.traversal()
                .E()
                .hasLabel("paid")
                .has("created_at", P.lt(expiredBeforeMillis))
                .drop()
                .iterate();
        assertThat(runTraffic((request, _) -> executeRequest(request))).isEmpty();

        expiredBeforeMillis = 1_701_000_000_000L;
        assertThat(runFinalChecks()).containsExactly(Operation.NEWEST_PAYMENTS);
    }

    @Test
    void detectsDuplicatesOfExpiredPayments() {
        expiredBeforeMillis = 1_710_000_000_000L;
        for (Edge payment : graph.traversal().E().hasLabel("paid").toList()) {
            payment.outVertex()
                    .addEdge(
                            "paid",
                            payment.inVertex(),
                            "amount",
                            payment.value("amount"),
                            "created_at",
                            payment.value("created_at"));
        }
        assertThat(runTraffic((request, _) -> executeRequest(request))).contains(Operation.NEWEST_PAYMENTS);
    }

    @Test
    void detectsWrongAmountsOfExpiredPayments() {
        expiredBeforeMillis = 1_710_000_000_000L;
        graph.traversal().E().hasLabel("paid").property("amount", 99_999L).iterate();
        assertThat(runTraffic((request, _) -> executeRequest(request))).containsExactly(Operation.NEWEST_PAYMENTS);
    }

    @Test
    void detectsLostWrites() {
        assertThat(runTraffic((request, index) ->
                        request.isWrite() && index % 2 == 0 ? WRITE_RESULT : executeRequest(request)))
                .contains(
                        Operation.ONE_HOP,
                        Operation.TWO_HOP_COUNT,
                        Operation.HOURLY_TOTAL,
                        Operation.NEWEST_PAYMENTS,
                        Operation.IP_RANGE,
                        Operation.RECENT_FLAGS,
                        Operation.SEARCH_AFTER_FLAG);
    }

    @Test
    void detectsWritesThatApplyDespiteRejection() {
        runTraffic((request, index) -> {
            List<?> results = executeRequest(request);
            if (request.isWrite() && index % 2 == 0) {
                outcomes.markRejected(request.key());
                return null;
            }
            return results;
        });
        assertThat(runFinalChecks())
                .contains(Operation.ONE_HOP, Operation.HOURLY_TOTAL, Operation.NEWEST_PAYMENTS, Operation.LINK_COUNT);
    }

    @Test
    void detectsMissingResults() {
        Set<Operation> failed = runTraffic((request, _) -> {
            List<?> results = executeRequest(request);
            return request.isWrite() || results.isEmpty() ? results : results.subList(1, results.size());
        });
        assertThat(failed).containsAll(EnumSet.range(Operation.ONE_HOP, Operation.SEARCH_AFTER_FLAG));
    }

    @Test
    void detectsAnswersForAnotherKey() {
        int accountCount = dataset.getCount(VertexKind.ACCOUNT);
        Set<Operation> failed = runTraffic((request, _) ->
                executeRequest(request.isWrite() ? request : request.withKey((request.key() + 2) % accountCount)));
        assertThat(failed).containsAll(EnumSet.range(Operation.ONE_HOP, Operation.BY_PHONE));
    }

    @Test
    void detectsBoundsThatAreTooWideOrTooNarrow() {
        assumeThat(dataset.getSpec().mix()).isEqualTo(Mix.WINDOWED);
        long weekMillis = Duration.ofDays(7).toMillis();
        runTraffic((request, _) -> executeRequest(request));
        for (int sign : List.of(-1, 1)) {
            assertThat(runFinalChecks(request -> shiftBounds(request, sign * weekMillis, 0, 0)))
                    .contains(Operation.ONE_HOP, Operation.TWO_HOP_COUNT, Operation.FOUR_HOP);
            assertThat(runFinalChecks(request -> shiftBounds(request, 0, sign * 5_000L, sign * 0.02)))
                    .containsExactly(Operation.TWO_HOP_COUNT, Operation.NEWEST_PAYMENTS);
        }
    }

    @Test
    void detectsWrongFourHopResultsAfterRightOnesOfTheSameAccount() {
        AnswerChecker checker = new AnswerChecker(generated, outcomes, 0);
        Request request = LongStream.range(0, SCHEDULE.operationCount())
                .mapToObj(sampler::getRequest)
                .filter(candidate -> candidate.operation() == Operation.FOUR_HOP
                        && executeRequest(candidate).size() > 1)
                .findFirst()
                .orElseThrow();
        List<?> results = executeRequest(request);
        long micros = SCHEDULE.getSendMicros(0) - 1_000_000;
        checker.checkDuringRun(request, results, micros, micros);
        List<Object> withCard = new ArrayList<>(results);
        if (withCard.size() == Queries.FOUR_HOP_RESULT_LIMIT) {
            withCard.removeLast();
        }
        withCard.add(graph.traversal().V().hasLabel("card").id().next());

        assertThatThrownBy(() -> checker.checkDuringRun(request, withCard, micros, micros))
                .hasMessageContaining("is not an account within four hops");
        if (dataset.getSpec().mix() == Mix.WINDOWED) {
            Request inEmptyWindow = shiftBounds(request, Duration.ofDays(10_000).toMillis(), 0, 0);
            assertThatThrownBy(() -> checker.checkDuringRun(inEmptyWindow, results, micros, micros))
                    .hasMessageContaining("is not an account within four hops");
        }
    }

    private static Request shiftBounds(Request request, long millis, long amount, double riskScore) {
        return new Request(
                request.operation(),
                request.key(),
                request.lowerBound() + millis,
                request.upperBound(),
                request.minAmount() + amount,
                request.minRiskScore() + riskScore);
    }

    private List<?> executeRequest(Request request) {
        return queries.buildQuery(request).buildTraversal(graph.traversal()).toList();
    }

    /** Returns the operations with a wrong answer. {@code server} returns null for a request without an answer. */
    private Set<Operation> runTraffic(BiFunction<Request, Long, List<?>> server) {
        AnswerChecker checker = new AnswerChecker(generated, outcomes, expiredBeforeMillis);
        Set<Operation> failed = EnumSet.noneOf(Operation.class);
        for (long index = 0; index < SCHEDULE.operationCount(); index++) {
            List<Request> requests = new ArrayList<>(List.of(sampler.getRequest(index)));
            if (requests.getFirst().operation() == Operation.FLAG_CARD) {
                requests.add(sampler.getSearchAfterFlag(requests.getFirst().key()));
            }
            long micros = SCHEDULE.getSendMicros(index);
            for (Request request : requests) {
                List<?> results = server.apply(request, index);
                try {
                    if (results != null) {
                        checker.checkDuringRun(request, results, micros, micros + 1);
                    }
                } catch (WrongAnswerException exception) {
                    failed.add(request.operation());
                }
                micros += 2;
            }
        }
        return failed;
    }

    private Set<Operation> runFinalChecks() {
        return runFinalChecks(UnaryOperator.identity());
    }

    /** Passes the outcomes through their exported form, as a real run does. The server executes {@code distortion} of each request. */
    private Set<Operation> runFinalChecks(UnaryOperator<Request> distortion) {
        WriteOutcomes imported = new WriteOutcomes(writes);
        imported.importOutcomes(SCHEDULE, 0, outcomes.exportOutcomes(SCHEDULE, 0));
        AnswerChecker checker = new AnswerChecker(generated, imported, expiredBeforeMillis);
        Set<Operation> failed = EnumSet.noneOf(Operation.class);
        for (int index = 0; index < 2_000; index++) {
            Request request = checker.toExactRequest(sampler.getRead(index, SCHEDULE.getSendMicros(4_000) / 1000));
            try {
                checker.checkAfterRun(request, executeRequest(distortion.apply(request)));
            } catch (WrongAnswerException exception) {
                failed.add(request.operation());
            }
        }
        return failed;
    }
}
