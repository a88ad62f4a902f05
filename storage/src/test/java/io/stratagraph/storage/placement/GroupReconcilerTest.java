package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.raft.GroupConfiguration;
import io.stratagraph.raft.GroupStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The voters are a, b, c and d, and d leaves. */
class GroupReconcilerTest {
    private static final List<String> VOTERS = List.of("a", "b", "c", "d");

    enum Health {
        CURRENT,
        LAGGING,
        ABSENT
    }

    @ParameterizedTest
    @CsvSource({
        "a, CURRENT, CURRENT, CURRENT, CURRENT, remove d",
        "a, CURRENT, CURRENT, ABSENT, CURRENT, remove d",
        "d, ABSENT, CURRENT, CURRENT, CURRENT, transfer leadership to b",
        "a, CURRENT, CURRENT, CURRENT, LAGGING, remove d",
        "a, CURRENT, CURRENT, ABSENT, LAGGING, remove d",
        "a, CURRENT, LAGGING, CURRENT, ABSENT, remove d",
        "a, CURRENT, CURRENT, LAGGING, CURRENT,",
        "a, CURRENT, LAGGING, ABSENT, CURRENT,",
        "a, CURRENT, ABSENT, ABSENT, CURRENT,"
    })
    void removesTheLeavingVoterOnceTheResponsiveOnesAreACurrentMajority(
            String leader, Health first, Health second, Health third, Health leaving, String expectedStep) {
        List<Health> healths = List.of(first, second, third, leaving);
        List<GroupStatus.Follower> followers = new ArrayList<>();
        for (String name : VOTERS) {
            Health health = healths.get(VOTERS.indexOf(name));
            if (!name.equals(leader)) {
                followers.add(new GroupStatus.Follower(
                        name, 1, health != Health.ABSENT, true, health == Health.CURRENT, false));
            }
        }
        GroupStatus status = new GroupStatus(
                0, 1, leader, true, true, 1, 1, 1, new GroupConfiguration(VOTERS, List.of()), 1, followers);
        PartitionPlacement placement = new PartitionPlacement(0, List.of(), VOTERS, List.of("d"));

        assertThat(new GroupReconciler(status, placement, List.of())
                        .findMembershipStep()
                        .map(GroupReconciler.Step::description)
                        .orElse(null))
                .isEqualTo(expectedStep);
    }
}
