package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A replica that needs a snapshot or a long backlog gets it, and its group stays available meanwhile. */
class ReplicaRepairTest {
    private SimulatedRaftCluster cluster;
    private Simulation simulation;
    private Duration snapshotDelay = Duration.ZERO;

    private long linkFreeNanos;
    private long linkByteCount;
    private int largestMessageBytes;

    @Test
    void rebuildsEmptyReplicaWhileTheLeaderWritesSeveralTimesItsLogLimit() {
        startCluster(1, 3, 1);
        writeFor(Duration.ofSeconds(10), 60_000);
        snapshotDelay = Duration.ofMillis(1500);

        wipeMember(getMember(2));
        writeFor(Duration.ofSeconds(15), 60_000);

        assertThat(getMember(2).getGroup(0).isActive()).isTrue();
        assertThat(cluster.histories.getFirst().installCount).isEqualTo(1);
    }

    @Test
    void freesTheLogOfARebuildWithoutFurtherWrites() {
        startCluster(1, 3, 1);
        writeFor(Duration.ofSeconds(10), 60_000);
        snapshotDelay = Duration.ofHours(1);
        wipeMember(getMember(2));
        writeFor(Duration.ofSeconds(10), 60_000);
        Disk disk = cluster.waitForLeader(0).runtime.getDisk();
        assertThat(disk.listFiles()).hasSizeGreaterThan(40);

        snapshotDelay = Duration.ZERO;
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(disk.listFiles()).hasSizeLessThan(15);
    }

    @Property(tries = 10, seed = "1")
    void electsLeaderWhenTheLongestLogHasNoState(@ForAll long seed) {
        startCluster(seed, 4, 1);
        Member first = getMember(0);
        Member lagging = getMember(2);
        Member second = getMember(3);
        cluster.replicateCommands(0, 60, 1000);
        simulation.runFor(Duration.ofSeconds(3));

        // While one replica is cut off, another one moves. The moved replica's log starts at its snapshot.
        simulation.getNetwork().isolate(lagging.node);
        cluster.replicateCommands(0, 5, 10);
        simulation.await(first.getGroup(0).addLearner(second.getName()));
        simulation.runFor(Duration.ofSeconds(3));
        simulation.await(first.getGroup(0).promoteLearner(second.getName()));
        simulation.await(first.getGroup(0).removeMember(getMember(1).getName()));
        getMember(1).recreateGroup(0);
        transferLeadership(first, second);

        // The lagging replica discards its state for a long transfer, and the next leader fills its log.
        snapshotDelay = Duration.ofHours(1);
        simulation.getNetwork().heal();
        simulation.runUntil(() -> !lagging.getGroup(0).getCondition().hasState());
        transferLeadership(second, first);
        simulation.runFor(Duration.ofSeconds(2));
        simulation.getNetwork().isolate(second.node);
        long committedIndex = simulation.await(first.getGroup(0).replicate(cluster.createCommand(10)));

        first.node.crash();
        simulation.getNetwork().heal();
        snapshotDelay = Duration.ZERO;
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.findLeader(0)).contains(second);
        assertThat(lagging.stateMachines[0].getAppliedIndex()).isGreaterThan(committedIndex);
    }

    @Test
    void rebuildsOverSlowLinkWithOneTransferPerReplicaAndNoLateHeartbeat() {
        startRebuildOverSlowLink(6);

        requireResponsiveUntilCaughtUp(getMember(2));

        assertThat(linkByteCount).isBetween(6 * 8_000_000L, 6 * 8_500_000L);
    }

    @Test
    void continuesTransferAfterTheLinkWasCut() {
        startRebuildOverSlowLink(1);
        simulation.runUntil(() -> linkByteCount > 6_000_000);

        simulation.getNetwork().isolate(getMember(2).node);
        getMember(2).node.resetConnections();
        simulation.runFor(Duration.ofSeconds(20));
        linkByteCount = 0;
        simulation.getNetwork().heal();
        cluster.waitUntilConverged(0);

        assertThat(linkByteCount).isLessThan(3_000_000);
    }

    @Test
    void sendsTheBacklogOfManyGroupsInBoundedMessagesThatDelayNoHeartbeat() {
        cluster = new SimulatedRaftCluster(1, 3, 3, 6, RaftOptions.DEFAULT);
        simulation = cluster.simulation;
        IntStream.range(0, 6).forEach(cluster::waitUntilConverged);
        getMember(2).node.crash();
        IntStream.range(0, 6).forEach(groupId -> cluster.replicateCommands(groupId, 75, 40_000));

        limitBandwidthTo(getMember(2));
        getMember(2).start();
        requireResponsiveUntilCaughtUp(getMember(2));

        assertThat(largestMessageBytes).isLessThan(1 << 20);
    }

    @Test
    void sendsNoEntriesToAFollowerThatIsSilent() {
        startCluster(1, 3, 1);
        getMember(2).node.pause();
        simulation.runFor(Duration.ofSeconds(1));
        limitBandwidthTo(getMember(2));

        cluster.replicateCommands(0, 10, 100_000);

        assertThat(linkByteCount).isLessThan(100_000);
        getMember(2).node.resume();
        cluster.waitUntilConverged(0);
    }

    private void startCluster(long seed, int nodeCount, int groupCount) {
        cluster = new SimulatedRaftCluster(seed, nodeCount, 3, groupCount, RaftOptions.MINIMAL);
        simulation = cluster.simulation;
        IntStream.range(0, groupCount).forEach(cluster::waitUntilConverged);
        simulation.getNetwork().addInterceptor(message -> {
            boolean isDelayed = snapshotDelay.isPositive()
                    && message.isRequest()
                    && message.getMethod().name().equals("raft.writeSnapshot");
            if (isDelayed) {
                simulation.schedule(snapshotDelay.toNanos(), message::deliver);
            }
            return isDelayed;
        });
    }

    private void startRebuildOverSlowLink(int groupCount) {
        startCluster(1, 3, groupCount);
        getMember(2).node.crash();
        for (int groupId = 0; groupId < groupCount; groupId++) {
            cluster.replicateCommands(groupId, 100, 1000);
            getMember(0).stateMachines[groupId].addPadding(8_000_000);
            getMember(1).stateMachines[groupId].addPadding(8_000_000);
        }
        simulation.runFor(Duration.ofSeconds(3));
        limitBandwidthTo(getMember(2));
        wipeMember(getMember(2));
    }

    /** Passes all requests for {@code member} through one queue of 50 Mbit/s. */
    private void limitBandwidthTo(Member member) {
        simulation.getNetwork().addInterceptor(message -> {
            if (!message.isRequest() || !message.getTarget().equals(member.node)) {
                return false;
            }
            int byteCount =
                    measureRequest(message.getMethod(), message.decodeRequest().orElseThrow());
            linkByteCount += byteCount;
            largestMessageBytes = Math.max(largestMessageBytes, byteCount);
            linkFreeNanos = Math.max(linkFreeNanos, simulation.getNanos()) + byteCount * 160L;
            simulation.schedule(linkFreeNanos - simulation.getNanos(), message::deliver);
            return true;
        });
    }

    @SuppressWarnings("unchecked")
    private static <Q> int measureRequest(RpcMethod<Q, ?> method, Object request) {
        return method.requestCodec().toBytes((Q) request).length;
    }

    private void requireResponsiveUntilCaughtUp(Member member) {
        simulation.runUntil(() -> describeFollowers(member).allMatch(GroupStatus.Follower::isResponsive));
        for (int step = 0;
                step < 400 && !describeFollowers(member).allMatch(GroupStatus.Follower::isCaughtUp);
                step++) {
            simulation.runFor(Duration.ofMillis(50));
            assertThat(describeFollowers(member)).allMatch(GroupStatus.Follower::isResponsive);
            assertThat(Duration.ofNanos(linkFreeNanos - simulation.getNanos())).isLessThan(Duration.ofMillis(300));
        }
        assertThat(describeFollowers(member)).allMatch(GroupStatus.Follower::isCaughtUp);
    }

    private Stream<GroupStatus.Follower> describeFollowers(Member member) {
        return IntStream.range(0, cluster.histories.size())
                .mapToObj(groupId -> cluster.findLeader(groupId)
                        .orElseThrow()
                        .getGroup(groupId)
                        .getStatus())
                .flatMap(status -> status.followers().stream())
                .filter(follower -> follower.nodeName().equals(member.getName()));
    }

    private void transferLeadership(Member source, Member target) {
        simulation.runFor(Duration.ofMillis(200));
        simulation.await(source.getGroup(0).transferLeadership(target.getName()));
        simulation.runUntil(() -> target.getGroup(0).isLeaderReady());
    }

    private void writeFor(Duration duration, int bytesPerSecond) {
        for (long step = 0; step < duration.toMillis() / 100; step++) {
            cluster.findLeader(0).orElseThrow().getGroup(0).propose(cluster.createCommand(bytesPerSecond / 10));
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    private static void wipeMember(Member member) {
        member.node.crash();
        member.node.wipeDisk();
        member.start();
    }

    private Member getMember(int index) {
        return cluster.members.get(index);
    }
}
