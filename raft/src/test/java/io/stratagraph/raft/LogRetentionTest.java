package io.stratagraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.SimulatedRaftCluster.Member;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.DiskFile;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The log keeps entries neither beyond the free space nor beyond their maximum age. */
class LogRetentionTest {
    @Test
    void logForAStoppedFollowerLeavesFreeSpace() {
        SimulatedRaftCluster cluster = new SimulatedRaftCluster(
                1, 3, 3, 1, new RaftOptions(8 << 10, 24 << 10, 1 << 30, 2 << 10, Duration.ofDays(1)));
        cluster.waitUntilConverged(0);
        Member leader = cluster.waitForLeader(0);
        leader.node.setDiskCapacityBytes(1 << 20);
        cluster.members.getLast().node.crash();
        for (int second = 0; second < 40; second++) {
            cluster.replicateCommands(0, 50, 1000);
            cluster.simulation.runFor(Duration.ofSeconds(1));
            assertThat(leader.runtime.getDisk().getFreeBytes()).isGreaterThan(400 << 10);
        }

        cluster.members.getLast().start();
        cluster.waitUntilConverged(0);
    }

    @Test
    void restartsDoNotPostponeTheErasureOfAnEntry() {
        SimulatedRaftCluster cluster =
                new SimulatedRaftCluster(1, 3, 3, 1, RaftOptions.DEFAULT.withMaxEntryAge(Duration.ofSeconds(100)));
        cluster.waitUntilConverged(0);
        cluster.simulation.await(
                cluster.waitForLeader(0).getGroup(0).replicate("secret".getBytes(StandardCharsets.ISO_8859_1)));
        Member member = cluster.members.getLast();
        for (int restartCount = 1; restartCount <= 10; restartCount++) {
            cluster.simulation.runFor(Duration.ofSeconds(5));
            member.node.kill();
            member.start();
            cluster.simulation.runFor(Duration.ofSeconds(5));
            if (restartCount == 1) {
                assertThat(isStored(member, "secret"))
                        .as("a restart keeps recent entries")
                        .isTrue();
            }
        }

        assertThat(isStored(member, "secret")).isFalse();
    }

    private static boolean isStored(Member member, String text) {
        Disk disk = member.runtime.getDisk();
        return disk.listFiles().stream().anyMatch(name -> {
            try (DiskFile file = disk.open(name)) {
                byte[] content = new byte[(int) file.getSize()];
                file.read(0, content, 0, content.length);
                return new String(content, StandardCharsets.ISO_8859_1).contains(text);
            }
        });
    }
}
