package io.stratagraph.verification.faults.history;

import io.stratagraph.verification.faults.history.Operation.Kind;
import io.stratagraph.verification.faults.history.Operation.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Checks that a property with blind writes is linearizable, whether it is read by id or found by search. Each value is
 * written once, so it suffices to compare intervals (Gibbons and Korach): a value is current from the first end to the
 * last start among its write and its reads, and no other value can be current within that interval.
 */
final class RegisterChecker extends Checker {
    /** A write and the reads of its value. */
    private record Zone(Operation write, long firstEndNanos, Operation lastStarted) {
        Zone withRead(Operation read) {
            return new Zone(
                    write,
                    Math.min(firstEndNanos, read.endNanos()),
                    read.startNanos() > lastStarted.startNanos() ? read : lastStarted);
        }
    }

    private final Map<String, List<Operation>> operationsByKey;

    RegisterChecker(List<Operation> history) {
        operationsByKey =
                selectKinds(history, Kind.WRITE_REGISTER, Kind.READ_REGISTER, Kind.SEARCH_REGISTER, Kind.FIND_VALUE)
                        .stream()
                        .collect(Collectors.groupingBy(
                                operation -> operation.keys().getFirst()));
    }

    @Override
    void checkHistory() {
        operationsByKey.forEach(this::checkKey);
    }

    private void checkKey(String key, List<Operation> operations) {
        Map<String, Zone> zones = new HashMap<>();
        for (Operation write : selectKinds(operations, Kind.WRITE_REGISTER)) {
            zones.put(write.value(), new Zone(write, write.getLatestEffectNanos(), write));
        }
        List<Operation> emptySearches = new ArrayList<>();
        for (Operation read : operations) {
            if (read.kind().isWrite() || !read.isOk()) {
                continue;
            }
            if (read.rows().isEmpty() && read.kind() == Kind.FIND_VALUE) {
                emptySearches.add(read);
            } else if (read.rows().isEmpty()) {
                report(
                        read.kind().isSearch() ? Promise.SEARCH_FRESHNESS : Promise.DURABILITY,
                        read,
                        "missed key=" + key);
            } else {
                addRead(key, read, zones);
            }
        }
        checkZones(key, List.copyOf(zones.values()));
        emptySearches.forEach(search -> checkEmptySearch(search, zones));
    }

    private void addRead(String key, Operation read, Map<String, Zone> zones) {
        Row row = read.rows().getFirst();
        Zone zone = zones.get(row.value());
        if (read.rows().size() > 1
                || !row.key().equals(key)
                || (read.kind() == Kind.FIND_VALUE && !row.value().equals(read.value()))) {
            report(
                    Promise.SEARCH_PRECISION,
                    read,
                    "for key=%s value=%s returned %s".formatted(key, read.value(), read.rows()));
        } else if (zone == null || zone.write().startNanos() > read.endNanos()) {
            report(Promise.ISOLATION, read, "returned value=%s, which nobody had written".formatted(row.value()));
        } else if (!zone.write().mayBeApplied()) {
            report(
                    Promise.ERROR_CONTRACT,
                    zone.write(),
                    "was applied despite error=" + zone.write().error());
        } else {
            zones.put(row.value(), zone.withRead(read));
        }
    }

    /** Two values conflict if each has an operation that ends before an operation of the other starts. */
    private void checkZones(String key, List<Zone> zones) {
        List<Zone> sorted = zones.stream()
                .sorted(Comparator.comparingLong(Zone::firstEndNanos))
                .toList();
        for (int i = 0; i < sorted.size(); i++) {
            Zone older = sorted.get(i);
            for (Zone newer : sorted.subList(i + 1, sorted.size())) {
                if (newer.firstEndNanos() >= older.lastStarted().startNanos()) {
                    break;
                }
                if (older.firstEndNanos() < newer.lastStarted().startNanos()) {
                    report(
                            Promise.DURABILITY,
                            older.lastStarted(),
                            "saw key=%s with the value of write=%d after that of write=%d"
                                    .formatted(
                                            key,
                                            older.write().id(),
                                            newer.write().id()));
                    break;
                }
            }
        }
    }

    private void checkEmptySearch(Operation search, Map<String, Zone> zones) {
        Zone written = zones.get(search.value());
        if (written == null) {
            return;
        }
        boolean mayBeOverwritten = zones.values().stream()
                .anyMatch(other -> other.write().id() != written.write().id()
                        && other.write().mayBeApplied()
                        && other.write().startNanos() < search.endNanos()
                        && other.firstEndNanos() >= written.lastStarted().startNanos());
        if (!mayBeOverwritten) {
            report(
                    Promise.SEARCH_FRESHNESS,
                    search,
                    "missed the value of write=" + written.write().id());
        }
    }
}
