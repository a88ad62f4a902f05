package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays a history on a {@link GraphModel}, one attempt at a time in timestamp order.
 *
 * <p>Every attempt, aborted or not, is replayed at its snapshot, which checks snapshot reads and searches (P2, P3, P6).
 * One that assumed an absent vertex must instead have had no effect.
 * A committed attempt is replayed again at its commit, where its reads must give the same results (serializability) and
 * its writes must keep unique values unique (P5). A committed attempt with an unknown version may take effect anywhere
 * after its snapshot, so the replay carries every state that some choice explains, and fails when none remains.
 */
final class SerialReplay {
    private static final int MAX_CANDIDATE_COUNT = 20_000;

    /** A snapshot follows the commits with its timestamp. */
    private record Event(long timestamp, boolean isSnapshot, long transactionId, Attempt attempt) {}

    /** A possible state, with the commits of unknown version that it does not include yet. */
    private record Candidate(GraphModel state, List<Attempt> unplaced) {}

    private final List<Event> events = new ArrayList<>();
    /** The attempts of each committed transaction with an unknown version, by its first attempt. */
    private final Map<Attempt, List<Attempt>> unknownVersions = new HashMap<>();

    private final Set<Attempt> lastAttempts;
    private final Predicate<Attempt> isCommitted;

    SerialReplay(
            List<Attempt> attempts,
            Predicate<Attempt> isCommitted,
            Function<Attempt, @Nullable Version> versions,
            LongToIntFunction tieRanks) {
        this.isCommitted = isCommitted;
        Map<Request, Attempt> lastByRequest = new HashMap<>();
        for (Attempt attempt : attempts) {
            lastByRequest.put(attempt.getRequest(), attempt);
            events.add(new Event(attempt.getSnapshotTimestamp(), true, 0, attempt));
            Version version = versions.apply(attempt);
            if (version != null) {
                events.add(new Event(version.commitTimestamp(), false, version.transactionId(), attempt));
            } else if (isCommitted.test(attempt)) {
                unknownVersions
                        .computeIfAbsent(attempt.getFirstOfTransaction(), first -> new ArrayList<>())
                        .add(attempt);
            }
        }
        lastAttempts = new HashSet<>(lastByRequest.values());
        events.sort(Comparator.comparingLong(Event::timestamp)
                .thenComparing(Event::isSnapshot)
                .thenComparingInt(event -> event.isSnapshot() ? 0 : tieRanks.applyAsInt(event.transactionId()))
                .thenComparingLong(Event::transactionId));
    }

    void run(GraphModel initialState) {
        Collection<Candidate> candidates = List.of(new Candidate(initialState, List.of()));
        for (int index = 0; index < events.size(); index++) {
            Event event = events.get(index);
            Collection<Candidate> next = candidates.size() == 1 ? new ArrayList<>() : new LinkedHashSet<>();
            Violation violation = null;
            for (Candidate candidate : candidates) {
                try {
                    next.add(replayEvent(event, candidate));
                } catch (Violation e) {
                    violation = e;
                }
            }
            if (next.isEmpty()) {
                throw describeViolation(index, Objects.requireNonNull(violation), candidates);
            }
            candidates = addPlacements(next);
        }
        if (candidates.stream().noneMatch(candidate -> candidate.unplaced().isEmpty())) {
            throw new Violation("P6: no serial position exists for "
                    + candidates.iterator().next().unplaced());
        }
    }

    private Candidate replayEvent(Event event, Candidate candidate) {
        Attempt attempt = event.attempt();
        if (!event.isSnapshot()) {
            if (event.timestamp() <= attempt.getSnapshotTimestamp()) {
                throw new Violation("the commit timestamp is not above the snapshot");
            }
            return new Candidate(commitAttempt(attempt, candidate.state()), candidate.unplaced());
        }
        if (candidate.state().hasDuplicate(attempt.getSchema(), index -> index.isReadyAt(event.timestamp()))) {
            throw new Violation("a ready unique index has a duplicate");
        }
        if (attempt.hasWrongAssumption(candidate.state())) {
            checkDiscarded(attempt);
            return candidate;
        }
        checkRefusal(attempt, candidate.state());
        if (!unknownVersions.containsKey(attempt)) {
            return candidate;
        }
        return new Candidate(
                candidate.state(),
                Stream.concat(candidate.unplaced().stream(), Stream.of(attempt)).toList());
    }

    /** Nothing that an attempt with a wrong assumption has computed may reach the graph or the client. */
    private void checkDiscarded(Attempt attempt) {
        Request request = attempt.getRequest();
        boolean isRefused = request.getErrorCode() == ErrorCode.CONSTRAINT_VIOLATION
                || request.getErrorCode() == ErrorCode.INVALID_REQUEST;
        if (isCommitted.test(attempt)
                || attempt.equals(request.getAcknowledgedAttempt())
                || (isRefused && lastAttempts.contains(attempt))) {
            throw new Violation("an attempt that assumed an absent vertex was not discarded");
        }
    }

    /** A final refusal needs a cause in the snapshot. Only a vertex id may be found taken later, at validation. */
    private void checkRefusal(Attempt attempt, GraphModel snapshot) {
        GraphModel result = attempt.replayAtSnapshot(snapshot);
        ErrorCode code = attempt.getRequest().getErrorCode();
        boolean isConstraintViolation = code == ErrorCode.CONSTRAINT_VIOLATION;
        if (lastAttempts.contains(attempt) && (isConstraintViolation || code == ErrorCode.INVALID_REQUEST)) {
            if (attempt.followsRejection(snapshot)) {
                throw new Violation("a request was refused with the invalid request before it in its transaction");
            }
            boolean mayBeTaken =
                    isVertexIdTakenLater(attempt) || result.hasDuplicate(attempt.getSchema(), index -> true);
            if (result.getRejection() == null && !(isConstraintViolation && mayBeTaken)) {
                throw new Violation("a valid request was refused");
            }
        }
    }

    private boolean isVertexIdTakenLater(Attempt attempt) {
        return events.stream()
                .filter(event -> event.isSnapshot()
                        ? unknownVersions.containsKey(event.attempt().getFirstOfTransaction())
                        : event.timestamp() > attempt.getSnapshotTimestamp())
                .map(Event::attempt)
                .anyMatch(other -> other.createsSameVertexAs(attempt)
                        && other.getRequest().getStartNanos()
                                < attempt.getRequest().getEndNanos());
    }

    private GraphModel commitAttempt(Attempt attempt, GraphModel state) {
        GraphModel result = attempt.replay(state, Step::atCommit);
        if (result.hasDuplicate(attempt.getSchema(), index -> !index.isBuilding() && !index.isDropping())) {
            throw new Violation("the commit duplicates a unique value");
        }
        if (result.getRejection() != null) {
            throw new Violation("the commit should have been refused as " + result.getRejection());
        }
        return result;
    }

    /** Adds every state that results from placing commits of unknown version here. */
    private Collection<Candidate> addPlacements(Collection<Candidate> candidates) {
        if (candidates.stream().allMatch(candidate -> candidate.unplaced().isEmpty())) {
            return candidates;
        }
        Set<Candidate> all = new LinkedHashSet<>(candidates);
        ArrayDeque<Candidate> queue = new ArrayDeque<>(all);
        while (!queue.isEmpty()) {
            Candidate candidate = queue.remove();
            for (Attempt attempt : candidate.unplaced()) {
                tryPlace(candidate, attempt).filter(all::add).ifPresent(queue::add);
            }
            if (all.size() > MAX_CANDIDATE_COUNT) {
                throw new IllegalStateException("The replay exceeds maxCandidateCount=" + MAX_CANDIDATE_COUNT);
            }
        }
        return all;
    }

    private Optional<Candidate> tryPlace(Candidate candidate, Attempt attempt) {
        try {
            GraphModel state = candidate.state();
            for (Attempt member : Objects.requireNonNull(unknownVersions.get(attempt))) {
                state = commitAttempt(member, state);
            }
            return Optional.of(new Candidate(
                    state,
                    candidate.unplaced().stream()
                            .filter(other -> !other.equals(attempt))
                            .toList()));
        } catch (Violation e) {
            return Optional.empty();
        }
    }

    private Violation describeViolation(int index, Violation cause, Collection<Candidate> candidates) {
        Event event = events.get(index);
        StringBuilder text = new StringBuilder("P2, P3, P5, P6: at the %s with timestamp=%d, %s\n  in %s"
                .formatted(
                        event.isSnapshot() ? "snapshot" : "commit",
                        event.timestamp(),
                        cause.getMessage(),
                        event.attempt()));
        events.subList(0, index).reversed().stream()
                .filter(earlier -> !earlier.isSnapshot())
                .limit(3)
                .forEach(earlier -> text.append(
                        "\n  after the commit at %d of %s".formatted(earlier.timestamp(), earlier.attempt())));
        return new Violation(text + "\n  candidateCount=" + candidates.size());
    }
}
