package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.LoopConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionRouterTest {
    record Response(String nodeName, String leaderName) {
        PartitionRouter.Redirect toRedirect() {
            return nodeName.equals(leaderName) ? null : new PartitionRouter.Redirect(leaderName);
        }
    }

    private static final RpcMethod<Integer, Response> METHOD =
            RpcMethod.of(1, "test.getLeader", Integer.class, Response.class);
    private static final RpcMethod<Integer, Response> COMMIT_METHOD = METHOD.withWorkClass(WorkClass.COMMIT);

    private final ScriptedReplicas replicas = new ScriptedReplicas();
    private final PartitionRouter router = replicas.view.getRouter();
    private final List<String> calledNames = new ArrayList<>();
    private String leaderName = "c";
    private int unansweredCount;

    PartitionRouterTest() {
        replicas.registerHandler(METHOD, (name, _) -> {
            calledNames.add(name);
            return calledNames.size() <= unansweredCount
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(new Response(name, leaderName));
        });
    }

    @Test
    void followsAHintAndRemembersTheLeader() {
        callLeader();
        callLeader();

        assertThat(calledNames).containsExactly("a", "c", "c");
    }

    @Test
    void staysWithASlowLeaderThatRespondsToProbes() {
        leaderName = "a";
        unansweredCount = 2;

        callLeader();

        assertThat(calledNames).containsExactly("a", "a", "a");
    }

    @Test
    void resendsNoCommitCallWhileItsLeaderAnswersEarlierOnes() {
        leaderName = "a";
        replicas.getNode("a").setLoopConditions(LoopConditions.DEFAULT.withMaxTaskTime(Duration.ofMillis(20)));

        replicas.callAndWait(() -> Futures.collectAll(
                Stream.generate(() -> startCall(COMMIT_METHOD)).limit(100).toList()));

        assertThat(calledNames).hasSize(100);
    }

    @Test
    void resendsACommitCallThatAProbeHasOvertaken() {
        leaderName = "a";
        unansweredCount = 1;

        replicas.callAndWait(() -> startCall(COMMIT_METHOD));

        assertThat(calledNames).containsExactly("a", "a");
    }

    @ParameterizedTest
    @EnumSource(names = {"SHORT_READ", "COMMIT"})
    void leavesASilentLeaderAfterOneTimeout(WorkClass workClass) {
        replicas.getNode("a").pause();
        long startNanos = replicas.runtime.getLoop().getNanos();

        assertThat(replicas.callAndWait(() -> startCall(METHOD.withWorkClass(workClass)))
                        .nodeName())
                .isEqualTo("c");
        assertThat(replicas.runtime.getLoop().getNanos() - startNanos)
                .isLessThan(2 * PartitionRouter.FIRST_ATTEMPT_TIMEOUT_NANOS);
        assertThat(router.getRoute(0).listUnreachableNodes()).containsExactly("a");
    }

    @Test
    void triesEveryReplicaWithBackoffAndFailsAtTheDeadline() {
        leaderName = "unknown";

        assertThatThrownBy(this::callLeader).hasMessageContainingAll("RETRYABLE", "partition=0");
        assertThat(calledNames).startsWith("a", "b", "c", "a").hasSizeLessThan(40);
        assertThat(router.isKnownLeaderless(0)).isTrue();
        assertThat(router.getRoute(0).isOutageProlonged()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 18, 28, 38})
    void findsTheLeaderSoonAfterAShortTransfer(int transferMillis) {
        leaderName = "unknown";
        long endNanos = replicas.runtime.getLoop().getNanos() + TimeUnit.MILLISECONDS.toNanos(transferMillis);
        replicas.simulation.schedule(TimeUnit.MILLISECONDS.toNanos(transferMillis), () -> leaderName = "c");

        callLeader();

        // One delay until the hint, and one until the call to that node.
        assertThat(Duration.ofNanos(replicas.runtime.getLoop().getNanos() - endNanos))
                .isLessThan(Duration.ofMillis(15));
    }

    private Response callLeader() {
        return replicas.callAndWait(() -> startCall(METHOD));
    }

    private CompletableFuture<Response> startCall(RpcMethod<Integer, Response> method) {
        return router.callLeader(
                0,
                method,
                0,
                replicas.runtime.getLoop().getNanos() + TimeUnit.SECONDS.toNanos(2),
                Response::toRedirect);
    }
}
