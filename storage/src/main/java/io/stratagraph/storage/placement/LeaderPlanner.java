package io.stratagraph.storage.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each partition's preferred leader among its replicas: first so that the nodes lead equally many partitions,
 * then, without changing that, so that the busiest node serves fewer requests.
 */
final class LeaderPlanner {
    /** A new leader starts with cold caches, so load moves only from a busy node and for a clear gain. */
    private static final double MIN_BUSY_REQUEST_RATE = 1000;

    private static final double MIN_LOAD_REDUCTION = 0.15;

    private record Transfer(ReplicaSet set, String source, String target) {}

    /** Maps each node that may lead to the partitions that prefer it. */
    private final Map<String, List<ReplicaSet>> setsByLeader = new LinkedHashMap<>();

    /** The nodes whose metadata replica counts as one leadership. */
    private final List<String> countedVoters;

    /** A partition keeps a preferred leader that is only briefly down, so a restart changes no placement. */
    LeaderPlanner(
            List<ReplicaSet> sets, List<String> candidates, Predicate<String> mustVacate, List<String> countedVoters) {
        this.countedVoters = countedVoters;
        candidates.forEach(name -> setsByLeader.put(name, new ArrayList<>()));
        for (ReplicaSet set : sets) {
            if (mustVacate.test(set.getPreferredLeader())) {
                set.targets.stream()
                        .filter(setsByLeader::containsKey)
                        .findFirst()
                        .ifPresent(set::setPreferredLeader);
            }
            if (setsByLeader.containsKey(set.getPreferredLeader())) {
                getLedSets(set.getPreferredLeader()).add(set);
            }
        }
    }

    /** Repeats until no chain of transfers leads from a node to one with at least two fewer leaders. */
    void balanceCounts() {
        boolean hasChanged = true;
        while (hasChanged) {
            hasChanged = false;
            int lowestCount = setsByLeader.keySet().stream()
                    .mapToInt(this::countLeaderships)
                    .min()
                    .orElse(0);
            for (String source : setsByLeader.keySet()) {
                hasChanged |= countLeaderships(source) >= lowestCount + 2 && shiftLeader(source);
            }
        }
    }

    /** Makes only the transfers that even out two nodes by themselves. While replicas move, later moves would undo most chains. */
    void balanceCountsDirectly() {
        for (String source : setsByLeader.keySet()) {
            for (Transfer transfer : listTransfers(source)) {
                if (transfer.set().getPreferredLeader().equals(source)
                        && countLeaderships(transfer.target()) + 2 <= countLeaderships(source)) {
                    applyTransfer(transfer);
                }
            }
        }
    }

    /** Makes the one transfer or exchange that most relieves the busiest node. */
    void balanceLoad(IntToDoubleFunction requestRates) {
        String source = setsByLeader.keySet().stream()
                .max(Comparator.comparingDouble(name -> computeLoad(name, requestRates)))
                .orElse(null);
        if (source == null || computeLoad(source, requestRates) < MIN_BUSY_REQUEST_RATE) {
            return;
        }
        double sourceLoad = computeLoad(source, requestRates);
        double bestPeak = sourceLoad * (1 - MIN_LOAD_REDUCTION);
        List<Transfer> best = List.of();
        for (List<Transfer> option : listCountPreservingTransfers(source)) {
            double shifted = requestRates.applyAsDouble(option.getFirst().set().id)
                    - (option.size() > 1
                            ? requestRates.applyAsDouble(option.getLast().set().id)
                            : 0);
            double peak =
                    Math.max(sourceLoad - shifted, computeLoad(option.getFirst().target(), requestRates) + shifted);
            if (peak < bestPeak) {
                bestPeak = peak;
                best = option;
            }
        }
        best.forEach(this::applyTransfer);
    }

    private List<List<Transfer>> listCountPreservingTransfers(String source) {
        List<List<Transfer>> options = new ArrayList<>();
        for (Transfer transfer : listTransfers(source)) {
            if (countLeaderships(transfer.target()) < countLeaderships(source)) {
                options.add(List.of(transfer));
            }
            listTransfers(transfer.target()).stream()
                    .filter(reverse -> reverse.target().equals(source))
                    .forEach(reverse -> options.add(List.of(transfer, reverse)));
        }
        return options;
    }

    /** Searches breadth-first for the shortest chain from {@code source}, applies it, and returns whether there is one. */
    private boolean shiftLeader(String source) {
        Map<String, @Nullable Transfer> arrivals = new HashMap<>();
        arrivals.put(source, null);
        ArrayDeque<String> queue = new ArrayDeque<>(List.of(source));
        while (!queue.isEmpty()) {
            String node = queue.removeFirst();
            if (countLeaderships(node) + 2 <= countLeaderships(source)) {
                for (Transfer step = arrivals.get(node); step != null; step = arrivals.get(step.source())) {
                    applyTransfer(step);
                }
                return true;
            }
            for (Transfer transfer : listTransfers(node)) {
                if (!arrivals.containsKey(transfer.target())) {
                    arrivals.put(transfer.target(), transfer);
                    queue.add(transfer.target());
                }
            }
        }
        return false;
    }

    private List<Transfer> listTransfers(String source) {
        return getLedSets(source).stream()
                .filter(set -> !set.isMoving())
                .flatMap(set -> set.targets.stream()
                        .filter(target -> !target.equals(source) && setsByLeader.containsKey(target))
                        .map(target -> new Transfer(set, source, target)))
                .toList();
    }

    private void applyTransfer(Transfer transfer) {
        transfer.set().setPreferredLeader(transfer.target());
        getLedSets(transfer.source()).remove(transfer.set());
        getLedSets(transfer.target()).add(transfer.set());
    }

    private double computeLoad(String nodeName, IntToDoubleFunction requestRates) {
        return getLedSets(nodeName).stream()
                .mapToDouble(set -> requestRates.applyAsDouble(set.id))
                .sum();
    }

    private int countLeaderships(String nodeName) {
        return getLedSets(nodeName).size() + (countedVoters.contains(nodeName) ? 1 : 0);
    }

    private List<ReplicaSet> getLedSets(String nodeName) {
        return Objects.requireNonNull(setsByLeader.get(nodeName));
    }
}
