package io.stratagraph.verification.faults.history;

import io.stratagraph.verification.faults.history.Operation.Kind;
import io.stratagraph.verification.faults.history.Operation.Row;
import io.stratagraph.verification.faults.history.Operation.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks transactions that append their id to logs. The longest log that anyone saw gives a key's version order, and
 * every other log must be a prefix of it. The history is strictly serializable if write-write, write-read, read-write
 * and real-time dependencies have no cycle (the list-append method of Kingsbury and Alvaro's Elle).
 */
final class AppendChecker extends Checker {
    private final Map<Long, Operation> appends = new HashMap<>();
    private final List<Operation> answers;
    private final Map<String, String> longestLogs = new HashMap<>();
    private final Map<String, List<Operation>> versionOrders = new HashMap<>();
    private final DependencyGraph graph = new DependencyGraph();

    AppendChecker(List<Operation> history) {
        selectKinds(history, Kind.APPEND).forEach(append -> appends.put(append.id(), append));
        answers = selectKinds(history, Kind.APPEND, Kind.READ_ITEM_SET, Kind.SEARCH_ITEM_SET).stream()
                .filter(Operation::isOk)
                .toList();
    }

    @Override
    void checkHistory() {
        if (!buildVersionOrders()) {
            return;
        }
        for (Operation answer : answers) {
            getLogs(answer).forEach(log -> checkRead(answer, log));
            switch (answer.kind()) {
                case READ_ITEM_SET -> checkSnapshot(answer);
                case SEARCH_ITEM_SET -> checkSearch(answer);
                default -> checkOwnAppend(answer);
            }
        }
        Map<Long, Operation> committed = new HashMap<>();
        answers.forEach(answer -> committed.put(answer.id(), answer));
        versionOrders.values().forEach(order -> order.forEach(append -> committed.put(append.id(), append)));
        graph.addRealTimeOrder(committed.values());
        List<Long> cycle = graph.findCycle();
        if (!cycle.isEmpty()) {
            report(
                    Promise.ISOLATION,
                    committed.getOrDefault(cycle.getFirst(), answers.getFirst()),
                    "is on cycle=" + cycle);
        }
    }

    /** Returns false if some key has no single version order, so that dependencies are undefined. */
    private boolean buildVersionOrders() {
        Map<String, Operation> readers = new HashMap<>();
        for (Operation answer : answers) {
            for (Row log : getLogs(answer)) {
                String longest = longestLogs.getOrDefault(log.key(), "");
                if (log.value().startsWith(longest)) {
                    longestLogs.put(log.key(), log.value());
                    readers.put(log.key(), answer);
                } else if (!longest.startsWith(log.value())) {
                    report(
                            Promise.DURABILITY,
                            answer,
                            "saw key=%s with log=%s, which diverges from log=%s"
                                    .formatted(log.key(), log.value(), longest));
                    return false;
                }
            }
        }
        return readers.entrySet().stream().allMatch(entry -> buildVersionOrder(entry.getKey(), entry.getValue()));
    }

    private boolean buildVersionOrder(String key, Operation reader) {
        List<Operation> order = new ArrayList<>();
        Set<Long> seen = new HashSet<>();
        for (long id : parseLog(longestLogs.getOrDefault(key, ""))) {
            Operation append = appends.get(id);
            if (append == null || !append.keys().contains(key)) {
                report(Promise.ISOLATION, reader, "saw id=%d, which nobody appended to key=%s".formatted(id, key));
                return false;
            }
            if (!seen.add(id)) {
                report(Promise.IDEMPOTENCY, append, "was applied twice to key=" + key);
                return false;
            }
            if (!append.mayBeApplied()) {
                report(Promise.ERROR_CONTRACT, append, "was applied despite error=" + append.error());
            }
            if (!order.isEmpty()) {
                graph.addEdge(order.getLast().id(), id);
            }
            order.add(append);
        }
        versionOrders.put(key, order);
        return true;
    }

    private void checkRead(Operation reader, Row log) {
        List<Operation> order = getVersionOrder(log.key());
        int version = countEntries(log.value());
        if (version > 0) {
            graph.addEdge(order.get(version - 1).id(), reader.id());
        }
        if (version < order.size()) {
            graph.addEdge(reader.id(), order.get(version).id());
        }
        int required = findRequiredVersion(reader, order);
        if (version < required) {
            report(
                    Promise.DURABILITY,
                    reader,
                    "missed acknowledged append=%d to key=%s"
                            .formatted(order.get(required - 1).id(), log.key()));
        }
    }

    private void checkOwnAppend(Operation append) {
        for (String key : append.keys()) {
            if (getLogs(append).stream()
                    .noneMatch(log -> log.key().equals(key) && ("," + log.value()).endsWith("," + append.id() + ","))) {
                report(Promise.ISOLATION, append, "did not read its own append to key=" + key);
            }
        }
    }

    /** Colors, edges and search results of one request must all follow from the logs that it read. */
    private void checkSnapshot(Operation read) {
        Map<String, List<Operation>> visible = new HashMap<>();
        for (Row log : read.getRows(View.VALUE)) {
            visible.put(log.key(), getVersionOrder(log.key()).subList(0, countEntries(log.value())));
        }
        if (!visible.keySet().equals(Set.copyOf(read.keys()))) {
            report(Promise.DURABILITY, read, "found keys=%s of keys=%s".formatted(visible.keySet(), read.keys()));
            return;
        }
        Set<Row> expected = new HashSet<>();
        for (Row log : read.getRows(View.VALUE)) {
            List<Operation> applied = visible.getOrDefault(log.key(), List.of());
            String color = getColor(applied, applied.size());
            expected.add(log);
            expected.add(new Row(View.COLOR, log.key(), color));
            if (color.equals(read.value())) {
                expected.add(new Row(View.SEARCH, log.key(), log.value()));
            }
            for (Operation append : applied) {
                if (append.keys().size() == 2) {
                    expected.add(new Row(View.OUT_EDGE, append.keys().getFirst(), Long.toString(append.id())));
                    expected.add(new Row(View.IN_EDGE, append.keys().getLast(), Long.toString(append.id())));
                }
            }
        }
        for (Row row : read.rows()) {
            if (!expected.remove(row)) {
                report(
                        row.view() == View.SEARCH ? Promise.SEARCH_PRECISION : Promise.ATOMICITY,
                        read,
                        "has extra " + row);
            }
        }
        for (Row row : expected) {
            report(row.view() == View.SEARCH ? Promise.SEARCH_FRESHNESS : Promise.ATOMICITY, read, "lacks " + row);
        }
    }

    /** A key may be absent only if a version that the search could have seen has another color. */
    private void checkSearch(Operation search) {
        Set<String> absentKeys = new HashSet<>(search.keys());
        for (Row hit : search.rows()) {
            if (!absentKeys.remove(hit.key())
                    || !getColor(getVersionOrder(hit.key()), countEntries(hit.value()))
                            .equals(search.value())) {
                report(Promise.SEARCH_PRECISION, search, "for color=%s returned %s".formatted(search.value(), hit));
            }
        }
        for (String key : absentKeys) {
            List<Operation> order = getVersionOrder(key);
            int version = findRequiredVersion(search, order);
            while (getColor(order, version).equals(search.value())) {
                if (version == order.size() || order.get(version).startNanos() > search.endNanos()) {
                    report(
                            Promise.SEARCH_FRESHNESS,
                            search,
                            "for color=%s missed key=%s".formatted(search.value(), key));
                    break;
                }
                version++;
            }
        }
    }

    private List<Operation> getVersionOrder(String key) {
        return versionOrders.getOrDefault(key, List.of());
    }

    /** Returns the length of the shortest log with every append that was acknowledged before the reader started. */
    private static int findRequiredVersion(Operation reader, List<Operation> order) {
        int version = order.size();
        while (version > 0 && order.get(version - 1).getLatestEffectNanos() >= reader.startNanos()) {
            version--;
        }
        return version;
    }

    private static String getColor(List<Operation> order, int version) {
        return version == 0 ? "" : order.get(version - 1).value();
    }

    private static List<Row> getLogs(Operation answer) {
        return answer.rows().stream()
                .filter(row -> row.view() == View.VALUE || row.view() == View.SEARCH)
                .toList();
    }

    /** Every entry of a log is followed by a comma. */
    private static List<Long> parseLog(String log) {
        return log.replace(',', '\n').lines().map(Long::valueOf).toList();
    }

    private static int countEntries(String log) {
        return (int) log.chars().filter(character -> character == ',').count();
    }
}
