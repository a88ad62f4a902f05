package io.stratagraph.raft;

import java.util.List;
import java.util.stream.Stream;

/** The node names of a group's replicas. Learners receive the log and count toward no majority. */
public record GroupConfiguration(List<String> voters, List<String> learners) {
    /** The configuration of a replica that has not yet received one. */
    public static final GroupConfiguration EMPTY = new GroupConfiguration(List.of(), List.of());

    public GroupConfiguration {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
    }

    public boolean isVoter(String nodeName) {
        return voters.contains(nodeName);
    }

    public boolean isMember(String nodeName) {
        return voters.contains(nodeName) || learners.contains(nodeName);
    }

    /** Returns the voters, followed by the learners. */
    public List<String> getMembers() {
        return concatNames(voters, learners);
    }

    /** Returns the number of voters that form a majority. */
    public int getMajoritySize() {
        return voters.size() / 2 + 1;
    }

    public GroupConfiguration withLearner(String nodeName) {
        return isMember(nodeName) ? this : new GroupConfiguration(voters, concatNames(learners, List.of(nodeName)));
    }

    public GroupConfiguration withVoter(String nodeName) {
        return isVoter(nodeName)
                ? this
                : new GroupConfiguration(concatNames(voters, List.of(nodeName)), removeName(learners, nodeName));
    }

    public GroupConfiguration withoutMember(String nodeName) {
        return new GroupConfiguration(removeName(voters, nodeName), removeName(learners, nodeName));
    }

    private static List<String> concatNames(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<String> removeName(List<String> names, String nodeName) {
        return names.stream().filter(name -> !name.equals(nodeName)).toList();
    }
}
