package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that a history is strictly serializable and that every reported outcome is true.
 *
 * <p>A history passes if the acknowledged writes, and none of the refused ones, have receipts; if each snapshot is at
 * or above everything that was acknowledged before its request began; and if {@link SerialReplay} reproduces every read.
 */
public final class HistoryChecker {
    private final History history;
    private final Baseline baseline;
    private final CommitObserver commits;
    private final Set<Integer> receipts;

    /** @param receipts the numbers of the attempts whose receipts exist after all requests have ended */
    public HistoryChecker(History history, Baseline baseline, CommitObserver commits, Set<Integer> receipts) {
        this.history = history;
        this.baseline = baseline;
        this.commits = commits;
        this.receipts = receipts;
    }

    /** Throws a {@link Violation} for the first broken promise. */
    public void check() {
        checkOutcomes();
        checkRealTimeOrder();
        new SerialReplay(
                        history.getAttemptsSince(baseline.epoch()),
                        this::isCommitted,
                        commits::findVersion,
                        commits::getTieRank)
                .run(baseline.toModel());
    }

    private void checkOutcomes() {
        Set<Request> committedRequests = new HashSet<>();
        for (Attempt attempt : history.getAttemptsSince(baseline.epoch())) {
            Request request = attempt.getRequest();
            ErrorCode errorCode = request.getErrorCode();
            if (!isCommitted(attempt)) {
                if (commits.findVersion(attempt) != null) {
                    throw new Violation("P1: a transaction that was decided as committed is lost: " + attempt);
                }
            } else if (errorCode != null && errorCode != ErrorCode.UNKNOWN_OUTCOME) {
                throw new Violation("P5: a request was told that nothing was applied, but committed: " + attempt);
            } else if (!committedRequests.add(request)
                    || (request.isSuccessful() && !attempt.equals(request.getAcknowledgedAttempt()))) {
                throw new Violation("P5: an attempt committed, although its request was retried: " + attempt);
            }
        }
        for (Request request : listAcknowledgedRequests()) {
            Attempt writer =
                    Objects.requireNonNull(request.getAcknowledgedAttempt()).findLastWriter();
            if (writer != null && !isCommitted(writer)) {
                throw new Violation("P1: an acknowledged write is lost: " + writer);
            }
        }
    }

    private void checkRealTimeOrder() {
        Map<Request, Attempt> observed = collectObservedAttempts();
        ArrayDeque<Request> acknowledged = observed.keySet().stream()
                .sorted(Comparator.comparingLong(Request::getEndNanos))
                .collect(Collectors.toCollection(ArrayDeque::new));
        List<Attempt> attempts = new ArrayList<>(history.getAttemptsSince(baseline.epoch()));
        attempts.sort(Comparator.comparingLong(attempt -> attempt.getRequest().getStartNanos()));
        Attempt latest = null;
        for (Attempt attempt : attempts) {
            while (!acknowledged.isEmpty()
                    && acknowledged.getFirst().getEndNanos()
                            < attempt.getRequest().getStartNanos()) {
                Attempt earlier = Objects.requireNonNull(observed.get(acknowledged.remove()));
                latest = latest == null || getTimestamp(earlier) > getTimestamp(latest) ? earlier : latest;
            }
            boolean isDiscarded = attempt.isProvisional() && !isCommitted(attempt) && !observed.containsValue(attempt);
            if (latest != null && !isDiscarded && attempt.getSnapshotTimestamp() < getTimestamp(latest)) {
                throw new Violation("P2, P6: stale snapshot in %s\n  after timestamp=%d was acknowledged to %s"
                        .formatted(attempt, getTimestamp(latest), latest));
            }
        }
    }

    /** Returns the attempt whose snapshot each client has learned of, by a result or by a final refusal. */
    private Map<Request, Attempt> collectObservedAttempts() {
        Map<Request, Attempt> observed = new LinkedHashMap<>();
        for (Attempt attempt : history.getAttemptsSince(baseline.epoch())) {
            ErrorCode code = attempt.getRequest().getErrorCode();
            if (code == ErrorCode.CONSTRAINT_VIOLATION || code == ErrorCode.INVALID_REQUEST) {
                observed.put(attempt.getRequest(), attempt);
            }
        }
        listAcknowledgedRequests()
                .forEach(request -> observed.put(request, Objects.requireNonNull(request.getAcknowledgedAttempt())));
        return observed;
    }

    /** Returns the position of an acknowledged attempt in the serial order, or a lower bound if that is unknown. */
    private long getTimestamp(Attempt attempt) {
        Version version = commits.findVersion(attempt);
        return version == null ? attempt.getSnapshotTimestamp() : version.commitTimestamp();
    }

    private List<Request> listAcknowledgedRequests() {
        return history.getRequests().stream()
                .filter(Request::isSuccessful)
                .filter(request ->
                        Objects.requireNonNull(request.getAcknowledgedAttempt()).getEpoch() >= baseline.epoch())
                .toList();
    }

    private boolean isCommitted(Attempt attempt) {
        return receipts.contains(attempt.getNumber());
    }
}
