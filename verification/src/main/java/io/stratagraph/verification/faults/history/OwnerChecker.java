package io.stratagraph.verification.faults.history;

import io.stratagraph.verification.faults.history.Operation.Kind;
import io.stratagraph.verification.faults.history.Operation.Outcome;
import io.stratagraph.verification.faults.history.Operation.Row;
import io.stratagraph.verification.faults.history.Operation.View;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks races for unique values. An owner is a vertex that is created once, with a unique value and an edge to a hub,
 * and may be dropped later. So it certainly exists in one interval, and possibly exists in a wider one.
 */
final class OwnerChecker extends Checker {
    private static final class Lifetime {
        final Operation claim;
        long certainFromNanos;
        long certainUntilNanos = Long.MAX_VALUE;
        long possibleUntilNanos = Long.MAX_VALUE;

        Lifetime(Operation claim) {
            this.claim = claim;
            certainFromNanos = claim.getLatestEffectNanos();
        }

        boolean isCertainDuring(Operation operation) {
            return certainFromNanos < operation.startNanos() && operation.endNanos() < certainUntilNanos;
        }

        /** Each was certainly created before the other can have been dropped. */
        boolean overlaps(Lifetime other) {
            return certainFromNanos < other.certainUntilNanos && other.certainFromNanos < certainUntilNanos;
        }

        boolean isPossibleDuring(Operation operation) {
            return claim.mayBeApplied()
                    && claim.startNanos() <= operation.endNanos()
                    && operation.startNanos() <= possibleUntilNanos;
        }
    }

    private final Map<String, List<Operation>> operationsByHub;

    OwnerChecker(List<Operation> history) {
        operationsByHub = selectKinds(history, Kind.CLAIM, Kind.RELEASE, Kind.READ_OWNERS).stream()
                .collect(Collectors.groupingBy(operation -> operation.keys().getFirst()));
    }

    @Override
    void checkHistory() {
        operationsByHub.values().forEach(this::checkHub);
    }

    private void checkHub(List<Operation> operations) {
        Map<String, Lifetime> lifetimes = new HashMap<>();
        List<Operation> claims = selectKinds(operations, Kind.CLAIM);
        claims.forEach(claim -> lifetimes.put(claim.keys().getLast(), new Lifetime(claim)));
        // Clients release only owners that they have seen, so an acknowledged release leaves the owner dropped.
        for (Operation release : selectKinds(operations, Kind.RELEASE)) {
            Lifetime lifetime = lifetimes.get(release.keys().getLast());
            if (lifetime != null && release.mayBeApplied()) {
                lifetime.certainUntilNanos = Math.min(lifetime.certainUntilNanos, release.startNanos());
                lifetime.possibleUntilNanos = Math.min(lifetime.possibleUntilNanos, release.getLatestEffectNanos());
            }
        }
        List<Operation> reads = selectKinds(operations, Kind.READ_OWNERS).stream()
                .filter(Operation::isOk)
                .toList();
        reads.forEach(read -> checkReturnedOwners(read, lifetimes));
        List<Lifetime> applied = lifetimes.values().stream()
                .filter(lifetime -> lifetime.claim.mayBeApplied())
                .toList();
        reads.forEach(read -> checkMissingOwners(read, applied));
        lifetimes.values().forEach(lifetime -> checkClaim(lifetime, applied));
    }

    private void checkReturnedOwners(Operation read, Map<String, Lifetime> lifetimes) {
        List<String> owners = getOwners(read, View.SEARCH);
        for (View view : List.of(View.OUT_EDGE, View.IN_EDGE)) {
            if (!getOwners(read, view).equals(owners)) {
                report(
                        Promise.ATOMICITY,
                        read,
                        "found owners=%s but %s of owners=%s".formatted(owners, view, getOwners(read, view)));
            }
        }
        Set<String> values = new HashSet<>();
        for (Row owner : read.getRows(View.SEARCH)) {
            Lifetime lifetime = lifetimes.get(owner.key());
            if (!values.add(owner.value())) {
                report(Promise.UNIQUENESS, read, "found two owners of value=" + owner.value());
            }
            if (lifetime != null && !lifetime.claim.mayBeApplied()) {
                report(Promise.ERROR_CONTRACT, lifetime.claim, "was applied despite error=" + lifetime.claim.error());
            } else if (lifetime == null
                    || !lifetime.isPossibleDuring(read)
                    || !lifetime.claim.value().equals(owner.value())) {
                report(Promise.SEARCH_PRECISION, read, "returned %s, which did not exist then".formatted(owner));
            } else {
                lifetime.certainFromNanos = Math.min(lifetime.certainFromNanos, read.endNanos());
            }
        }
    }

    private void checkMissingOwners(Operation read, List<Lifetime> lifetimes) {
        List<String> owners = getOwners(read, View.SEARCH);
        for (Lifetime lifetime : lifetimes) {
            if (lifetime.isCertainDuring(read)
                    && !owners.contains(lifetime.claim.keys().getLast())) {
                report(Promise.DURABILITY, read, "missed the owner of claim=" + lifetime.claim.id());
            }
        }
    }

    private void checkClaim(Lifetime own, List<Lifetime> lifetimes) {
        Operation claim = own.claim;
        boolean mayBeTaken = false;
        for (Lifetime other : lifetimes) {
            if (other.claim.id() == claim.id() || !other.claim.value().equals(claim.value())) {
                continue;
            }
            mayBeTaken |= other.isPossibleDuring(claim);
            if (own.overlaps(other)) {
                report(
                        Promise.UNIQUENESS,
                        claim,
                        "took value=%s from claim=%d".formatted(claim.value(), other.claim.id()));
            }
        }
        if (claim.outcome() == Outcome.CONSTRAINT_VIOLATION && !mayBeTaken) {
            report(Promise.UNIQUENESS, claim, "was refused although value=%s was free".formatted(claim.value()));
        }
    }

    private static List<String> getOwners(Operation read, View view) {
        return read.getRows(view).stream().map(Row::key).sorted().toList();
    }
}
