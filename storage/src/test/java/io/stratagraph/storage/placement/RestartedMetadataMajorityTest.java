package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarted processes are a majority of the metadata partition only beside a running voter, or together with all voters. */
@Tag("slow")
class RestartedMetadataMajorityTest {
    private ElasticCluster cluster;

    static Stream<Arguments> listDecommissionCases() {
        return IntStream.range(0, 8).mapToObj(seed -> Arguments.of(seed, seed % 2 == 0 ? 3 : 5, seed % 4 >= 2));
    }

    /** In a mixed cluster, all decommissioned nodes but one behave as release 0.3.0. */
    @ParameterizedTest(name = "seed={0} voterCount={1} isMixed={2}")
    @MethodSource("listDecommissionCases")
    void newFrontServerFollowsNoDecommissionedMajority(int seed, int voterCount, boolean isMixed) {
        startCluster(seed, voterCount, isMixed ? FeatureVersion.SEARCH_VALIDATION : FeatureVersion.LATEST);
        RandomGenerator random = cluster.simulation.getRandom();
        List<String> names = new ArrayList<>(cluster.machines.keySet());
        Collections.shuffle(names, random);
        List<String> lostNames = names.subList(0, voterCount / 2 + 1);
        cluster.replaceKilledMajority(lostNames);
        Set<String> memberNames = new TreeSet<>(cluster.machines.keySet());
        lostNames.forEach(memberNames::remove);
        memberNames.forEach(name -> cluster.machines.get(name).kill());
        cluster.clientMachines.forEach(SimulatedNode::pause);

        ClusterView view = cluster.startFront(cluster.simulation.addNode("front2"));
        for (int round = 0; round < 3; round++) {
            List<String> startOrder = new ArrayList<>(lostNames);
            Collections.shuffle(startOrder, random);
            for (String name : startOrder) {
                cluster.machines.get(name).kill();
                if (isMixed && !name.equals(lostNames.getFirst())) {
                    cluster.startNodeWithoutDeferredResume(name);
                } else {
                    cluster.startNode(name);
                }
                cluster.simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
            }
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(lostNames).allMatch(name -> cluster.machines.get(name).isRunning());
        assertThat(view.isReady()).isFalse();
        memberNames.forEach(cluster::startNode);
        cluster.simulation.runUntil(view::isReady, Duration.ofSeconds(30));
        assertThat(view.getMap().listDecommissionedNames()).containsExactlyInAnyOrderElementsOf(lostNames);
    }

    @ParameterizedTest(name = "voterCount={0} isFinalized={1}")
    @CsvSource({"3,false", "3,true", "5,false", "5,true"})
    void restartsBesideOneRunningVoterCountAtOnce(int voterCount, boolean isFinalized) {
        startCluster(1, voterCount, isFinalized ? FeatureVersion.LATEST : FeatureVersion.SEARCH_VALIDATION);
        List<String> names = List.copyOf(cluster.machines.keySet());
        List<String> majority = names.subList(0, voterCount / 2 + 1);
        names.subList(majority.size(), voterCount)
                .forEach(name -> cluster.machines.get(name).crash());

        for (String runningName : majority) {
            List<String> restartedNames =
                    majority.stream().filter(name -> !name.equals(runningName)).toList();
            restartedNames.forEach(name -> cluster.machines.get(name).kill());
            cluster.simulation.runFor(Duration.ofSeconds(2));
            restartedNames.forEach(cluster::startNode);

            cluster.simulation.runFor(Duration.ofMillis(500));
            assertThat(cluster.storageNodes.get(runningName).getRaftHost().getGroup(ClusterMap.METADATA_PARTITION))
                    .matches(group -> group.getLeaderName() != null, "has a leader");
            cluster.simulation.runFor(Duration.ofSeconds(2));
            cluster.assertAcknowledgedVerticesExist();
        }
    }

    @ParameterizedTest(name = "isThirdVoterLost={0}")
    @ValueSource(booleans = {false, true})
    void restartedMajorityWaitsForTheThirdVoterAndNamesTheRemedy(boolean isThirdVoterLost) {
        startCluster(1, 3, FeatureVersion.LATEST);
        cluster.machines.values().forEach(SimulatedNode::kill);
        List.of("storage1", "storage2").forEach(cluster::startNode);
        ClusterView view = cluster.startFront(cluster.simulation.addNode("front2"));
        cluster.simulation.runFor(Duration.ofSeconds(10));

        Outage outage = cluster.simulation
                .await(view.createMajorityRecovery().findOutages())
                .outages()
                .getFirst();
        assertThat(view.isReady()).isFalse();
        assertThat(outage.describeWithAdvice())
                .contains("the metadata partition", "Start the unreachable nodes", "`node decommission storage3`");

        if (isThirdVoterLost) {
            // The first poll resumes the metadata partition, and a later one the data partitions.
            IntStream.range(0, 3).forEach(_ -> cluster.pollRecovery(List.of("storage3"), List.of()));
            assertThat(cluster.pollRecovery(List.of("storage3"), List.of()).outages())
                    .isEmpty();
        } else {
            cluster.startNode("storage3");
        }
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(cluster.simulation.await(view.getSnapshotTimestamp())).isPositive();
        cluster.assertAcknowledgedVerticesExist();
    }

    @Test
    void restartOfAllProcessesKeepsTheRecoveryEpoch() {
        startCluster(1, 3, FeatureVersion.LATEST);
        long epoch = cluster.getMap().recovery().epoch();

        for (int round = 0; round < 2; round++) {
            // The second round shows that a deferred resume keeps its restart record.
            cluster.machines.values().forEach(SimulatedNode::kill);
            List.of("storage1", "storage2").forEach(cluster::startNode);
            cluster.simulation.runFor(Duration.ofSeconds(3));
        }
        cluster.startNode("storage3");
        cluster.waitUntilSettled();

        assertThat(cluster.getMap().recovery().epoch()).isEqualTo(epoch);
        cluster.assertAcknowledgedVerticesExist();
    }

    @Test
    void newFrontServerThatReachesARemainingNodeFollowsNoMajorityThatWasOnlyCutOff() {
        ClusterView view = startFrontBesideCutOffMajority(true);

        assertThat(view.isReady()).isTrue();
        assertThat(view.getMap().listDecommissionedNames()).containsExactlyInAnyOrder("storage1", "storage2");
    }

    /** A known limit: on its side of the partition, this is a cluster whose third node is down. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void newFrontServerThatIsCutOffWithADecommissionedMajorityDoesNotFollowIt() {
        assertThat(startFrontBesideCutOffMajority(false).isReady()).isFalse();
    }

    private ClusterView startFrontBesideCutOffMajority(boolean reachesRemainingNodes) {
        startCluster(1, 3, FeatureVersion.LATEST);
        List<SimulatedNode> majority = List.of(cluster.machines.get("storage1"), cluster.machines.get("storage2"));
        SimulatedNode front = cluster.simulation.addNode("front2");
        cluster.simulation.getNetwork().addInterceptor(message -> {
            boolean hasFront =
                    message.getSource().equals(front) || message.getTarget().equals(front);
            long majorityCount = Stream.of(message.getSource(), message.getTarget())
                    .filter(majority::contains)
                    .count();
            if (!hasFront) {
                return majorityCount == 1;
            }
            if (majorityCount == 0 && reachesRemainingNodes) {
                // The abandoned majority is the first to respond.
                cluster.simulation.schedule(Duration.ofMillis(20).toNanos(), message::deliver);
            }
            return majorityCount == 0;
        });
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.acceptDataLoss("storage1", "storage2");
        majority.forEach(_ -> cluster.addNode());
        cluster.decommission("storage1", "storage2");

        ClusterView view = cluster.startFront(front);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        return view;
    }

    private void startCluster(int seed, int voterCount, FeatureVersion featureVersion) {
        cluster = new ElasticCluster(seed, voterCount, voterCount, featureVersion);
        cluster.simulation.runFor(Duration.ofSeconds(2));
    }
}
