package io.stratagraph.verification.faults.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** "Must be ordered before" between operations. Operation ids are positive; negative nodes are points in time. */
final class DependencyGraph {
    private final Map<Long, List<Long>> successors = new HashMap<>();
    private final Map<Long, List<Long>> predecessors = new HashMap<>();

    void addEdge(long before, long after) {
        if (before != after) {
            successors.computeIfAbsent(before, node -> new ArrayList<>()).add(after);
            predecessors.computeIfAbsent(after, node -> new ArrayList<>()).add(before);
        }
    }

    /** Orders each acknowledged operation before all that start later, with a linear number of edges. */
    void addRealTimeOrder(Collection<Operation> operations) {
        TreeMap<Long, Long> nodeByEnd = new TreeMap<>();
        for (Operation operation : operations) {
            if (operation.isOk()) {
                addEdge(operation.id(), nodeByEnd.computeIfAbsent(operation.endNanos(), end -> -operation.id()));
            }
        }
        List<Long> timeNodes = List.copyOf(nodeByEnd.values());
        for (int i = 1; i < timeNodes.size(); i++) {
            addEdge(timeNodes.get(i - 1), timeNodes.get(i));
        }
        for (Operation operation : operations) {
            Map.Entry<Long, Long> earlier = nodeByEnd.lowerEntry(operation.startNanos());
            if (earlier != null) {
                addEdge(earlier.getValue(), operation.id());
            }
        }
    }

    /** Returns the operation ids on one cycle, in order, or an empty list. */
    List<Long> findCycle() {
        Map<Long, Integer> inDegrees = new HashMap<>();
        predecessors.forEach((node, sources) -> inDegrees.put(node, sources.size()));
        Deque<Long> ready = new ArrayDeque<>(successors.keySet());
        ready.removeIf(inDegrees::containsKey);
        while (!ready.isEmpty()) {
            for (Long successor : successors.getOrDefault(ready.pop(), List.of())) {
                if (inDegrees.computeIfPresent(successor, (node, count) -> count == 1 ? null : count - 1) == null) {
                    ready.add(successor);
                }
            }
        }
        if (inDegrees.isEmpty()) {
            return List.of();
        }
        // Every remaining node has a remaining predecessor, so walking backwards reaches a cycle.
        Set<Long> path = new LinkedHashSet<>();
        Long node = inDegrees.keySet().iterator().next();
        while (path.add(node)) {
            node = predecessors.getOrDefault(node, List.of()).stream()
                    .filter(inDegrees::containsKey)
                    .findFirst()
                    .orElseThrow();
        }
        List<Long> nodes = List.copyOf(path);
        return nodes.subList(nodes.indexOf(node), nodes.size()).reversed().stream()
                .filter(id -> id > 0)
                .toList();
    }
}
