package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.Version;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.feed.ElementChange;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.feed.TransactionChanges;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Folds the change feed over a snapshot. After each transaction, the result must equal the serial execution of the requests, which
 * {@link HistoryChecker} has shown to explain every snapshot. Each commit through the last cursor must appear once, in order.
 */
public final class FeedChecker {
    private final Map<Integer, Attempt> committedAttempts = new HashMap<>();
    private final Baseline baseline;
    private final CommitObserver commits;

    /** Takes the arguments of {@link HistoryChecker}. */
    public FeedChecker(History history, Baseline baseline, CommitObserver commits, Set<Integer> receipts) {
        this.baseline = baseline;
        this.commits = commits;
        history.getAttemptsSince(baseline.epoch()).stream()
                .filter(attempt -> receipts.contains(attempt.getNumber()))
                .forEach(attempt -> committedAttempts.put(attempt.getNumber(), attempt));
    }

    /** Throws a {@link Violation} for the first difference. A span that began before a loss is checked from the recovery on. */
    public void checkSpan(FeedSpan span) {
        Baseline snapshot = span.snapshot.epoch() < baseline.epoch() ? baseline : span.snapshot;
        if (span.getCursor().epoch() < baseline.epoch()) {
            return;
        }
        Version start = Version.getLastAt(snapshot.timestamp());
        GraphModel expected = snapshot.toModel();
        GraphModel folded = snapshot.toModel();
        Map<Integer, Version> fedVersions = new HashMap<>();
        Version previous = Version.getLastAt(span.snapshot.timestamp());
        for (FeedMerger.Transaction transaction : span.transactions) {
            Version version = transaction.version();
            if (version.compareTo(previous) <= 0) {
                throw new Violation("Feed: version=%s follows version=%s".formatted(version, previous));
            }
            previous = version;
            if (version.compareTo(start) <= 0) {
                continue;
            }
            for (int number : applyChanges(
                    TransactionChanges.decodeRecords(transaction.records()).changes(), folded)) {
                Attempt attempt = committedAttempts.get(number);
                if (attempt == null || fedVersions.put(number, version) != null) {
                    throw new Violation(
                            "Feed: attempt=%d at version=%s is repeated or did not commit".formatted(number, version));
                }
                expected = replayAttempt(attempt, expected);
            }
            if (!List.copyOf(folded.getVertices()).equals(List.copyOf(expected.getVertices()))
                    || !new HashSet<>(folded.getEdges()).equals(new HashSet<>(expected.getEdges()))
                    || folded.getRejection() != null) {
                throw new Violation("Feed: at version=%s, the fold has%n  %s %s%nand the graph%n  %s %s"
                        .formatted(
                                version,
                                folded.getVertices(),
                                folded.getEdges(),
                                expected.getVertices(),
                                expected.getEdges()));
            }
        }
        committedAttempts.forEach((number, attempt) -> {
            Version version = commits.findVersion(attempt);
            if (version != null
                    && version.compareTo(start) > 0
                    && version.compareTo(span.getCursor().version()) <= 0
                    && !version.equals(fedVersions.get(number))) {
                throw new Violation("Feed: the reader has passed version=%s without %s".formatted(version, attempt));
            }
        });
    }

    private static GraphModel replayAttempt(Attempt attempt, GraphModel state) {
        try {
            return attempt.replay(state, Step::atCommit);
        } catch (Violation e) {
            throw new Violation(
                    "Feed: the earlier transactions do not explain %s%n  in %s".formatted(e.getMessage(), attempt));
        }
    }

    /** Returns the numbers of the attempts whose receipts are among {@code changes}. */
    private static SortedSet<Integer> applyChanges(List<ElementChange> changes, GraphModel graph) {
        SortedSet<Integer> attemptNumbers = new TreeSet<>();
        for (ElementChange change : changes) {
            switch (change) {
                case ElementChange.Vertex receipt
                when receipt.label().equals(Attempt.RECEIPT_LABEL) ->
                    attemptNumbers.add(Attempt.parseReceipt(new VertexRecord(receipt.id(), receipt.label(), Map.of())));
                case ElementChange.Vertex vertex -> applyVertexChange(vertex, graph);
                case ElementChange.Edge edge -> applyEdgeChange(edge, graph);
            }
        }
        return attemptNumbers;
    }

    private static void applyVertexChange(ElementChange.Vertex change, GraphModel graph) {
        VertexRecord stored = graph.findVertex(change.id());
        checkOperation(change, stored == null ? null : stored.label());
        switch (change.operation()) {
            case CREATE -> graph.addVertex(new VertexRecord(change.id(), change.label(), change.properties()));
            case UPDATE -> {
                change.properties().forEach((key, values) -> graph.setProperty(change.id(), key, values));
                change.removedKeys().forEach(key -> graph.setProperty(change.id(), key, List.of()));
            }
            case DELETE -> {
                int edgeCount = graph.getEdges().size();
                graph.dropVertex(change.id());
                if (graph.getEdges().size() != edgeCount) {
                    throw new Violation("Feed: %s precedes the deletion of its edges".formatted(change));
                }
            }
        }
    }

    private static void applyEdgeChange(ElementChange.Edge change, GraphModel graph) {
        EdgeRecord stored = graph.findEdge(change.key());
        checkOperation(change, stored == null ? null : stored.key().label());
        Map<String, Object> properties = new HashMap<>(stored == null ? Map.of() : stored.properties());
        properties.putAll(change.properties());
        change.removedKeys().forEach(properties::remove);
        switch (change.operation()) {
            case CREATE -> graph.addEdge(new EdgeRecord(change.key(), properties));
            case UPDATE -> graph.replaceEdge(change.key(), properties);
            case DELETE -> graph.replaceEdge(change.key(), null);
        }
    }

    private static void checkOperation(ElementChange change, @Nullable String storedLabel) {
        if (change.operation() == ElementChange.Operation.CREATE
                ? storedLabel != null
                : !change.label().equals(storedLabel)) {
            throw new Violation("Feed: %s meets an element with label=%s".formatted(change, storedLabel));
        }
    }
}
