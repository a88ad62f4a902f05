package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PartitionRouterTest {
    record Response(String nodeName, String leaderName) {
        PartitionRouter.Redirect toRedirect() {
            return nodeName.equals(leaderName) ? null : new PartitionRouter.Redirect(leaderName);
        }
    }

    private static final RpcMethod<Integer, Response> METHOD =
            RpcMethod.of(1, "test.getLeader", Integer.class, Response.class);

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
    void leavesASilentLeaderAfterOneTimeout() {
        replicas.getNode("a").pause();
        long startNanos = replicas.runtime.getLoop().getNanos();

        assertThat(callLeader().nodeName()).isEqualTo("c");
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

    private Response callLeader() {
        return replicas.callAndWait(() -> router.callLeader(
                0,
                METHOD,
                0,
                replicas.runtime.getLoop().getNanos() + TimeUnit.SECONDS.toNanos(2),
                Response::toRedirect));
    }
}
