package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.PostingScanResponse;
import io.stratagraph.protocol.index.PullResponse;
import io.stratagraph.protocol.index.SearchResponse;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The size and the work class of what an index replica fetches from storage. */
class IndexBacklogTest {
    private static final int VALUE_BYTES = 40_000;

    private final IndexCluster cluster = new IndexCluster(3, 1, 1);
    private final SimulatedNode replica = cluster.indexNodes.getFirst();
    private final Front front = cluster.addFront(false);

    @Test
    void drainsBacklogOfLargeValuesInBoundedBackgroundPulls() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(300, id -> "initial" + id);
        cluster.runForSeconds(30);
        replica.pause();
        IntStream.range(0, 300).forEach(id -> front.set(id, id + "x".repeat(VALUE_BYTES)));
        List<SimulatedMessage> responses = recordResponses(IndexMethods.PULL);

        replica.resume();
        cluster.runForSeconds(5);

        assertThat(responses)
                .allSatisfy(message -> assertThat(getByteCount(message, IndexMethods.PULL, PullResponse.class))
                        .isLessThan((256 << 10) + VALUE_BYTES));
        assertThat(responses)
                .filteredOn(message -> message.getMethod().workClass() == WorkClass.BACKGROUND)
                .hasSizeGreaterThan(40);
        front.assertAllReplicasExact();

        cluster.indexNodes.getLast().kill();
        responses.clear();
        assertThat(front.find(7 + "x".repeat(VALUE_BYTES))).containsExactly(7L);
        assertThat(responses)
                .extracting(message -> message.getMethod().workClass())
                .containsOnly(WorkClass.COMMIT);
    }

    @Test
    void boundsScanPagesWhosePostingsAreLargerThanTheirRows() {
        String text = IntStream.range(0, 50).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));
        front.write(transaction -> IntStream.range(0, 100)
                .forEach(id -> transaction.addVertex(
                        new VertexRecord(
                                ElementId.of(id + "i".repeat(1000)),
                                Front.LABEL,
                                Map.of(Front.KEY, Front.toProperties(text))),
                        false)));
        List<SimulatedMessage> responses = recordResponses(IndexMethods.SCAN_POSTINGS);

        front.applySchema(Front.createIndex(Front.KEY, IndexType.TEXT, false));

        assertThat(responses)
                .hasSizeGreaterThan(4)
                .allSatisfy(message -> assertThat(
                                getByteCount(message, IndexMethods.SCAN_POSTINGS, PostingScanResponse.class))
                        .isLessThan(1100 << 10));
        front.assertAllReplicasExact();
    }

    @Test
    void boundsSearchPagesOfLargeValues() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(40, id -> id + "x".repeat(VALUE_BYTES));
        List<Integer> pageSizes = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor(message -> {
            if (message.getMethod().id() == IndexMethods.SEARCH.id() && !message.isRequest()) {
                pageSizes.add(getByteCount(message, IndexMethods.SEARCH, SearchResponse.class));
            }
            return false;
        });
        VertexQuery query = Front.createQuery(PropertyFilter.of(Front.KEY, Operator.GT, ""));

        assertThat(Front.getIds(front.search(reader -> reader.planSearch(query), Integer.MAX_VALUE)))
                .hasSize(40)
                .doesNotHaveDuplicates();
        assertThat(pageSizes).hasSizeGreaterThan(2).allMatch(size -> size < 650 << 10);
    }

    @Test
    void reportsReplicaWithoutProgressUntilItsPullsSucceed() {
        IndexCluster.HeldMessages pulls =
                cluster.hold(IndexMethods.PULL, message -> message.getTarget().equals(replica));
        cluster.runForSeconds(13);
        assertThat(listProblems())
                .singleElement()
                .asString()
                .contains("Index shard 0 makes no progress: no pull from partition=0");

        pulls.release();
        cluster.runForSeconds(4);
        assertThat(listProblems()).isEmpty();
    }

    private List<String> listProblems() {
        return front.run(() -> front.view.callMetadataLeader(MetadataProtocol.GET_STATUS, null)).reports().stream()
                .flatMap(report -> report.findStatus().problems().stream())
                .toList();
    }

    private List<SimulatedMessage> recordResponses(RpcMethod<?, ?> method) {
        List<SimulatedMessage> responses = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor(message -> {
            if (message.getMethod().id() == method.id() && message.getTarget().equals(replica)) {
                responses.add(message);
            }
            return false;
        });
        return responses;
    }

    private static <R> int getByteCount(SimulatedMessage message, RpcMethod<?, R> method, Class<R> type) {
        return message.decodeBody()
                .map(body -> method.responseCodec().toBytes(type.cast(body)).length)
                .orElse(0);
    }
}
