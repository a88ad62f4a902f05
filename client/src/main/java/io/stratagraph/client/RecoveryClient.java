package io.stratagraph.client;

import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.MajorityRecovery.Progress;
import io.stratagraph.protocol.cluster.MajorityRecovery.Request;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.protocol.cluster.Outage.Cause;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The operator's side of resuming partitions: it names each partition before it accepts the loss of its data. */
public final class RecoveryClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    /** Long enough for a node that is restarting to respond. */
    private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(20);

    private final AdminClient client;
    private final List<String> lostNodes;
    private final Consumer<String> progressListener;
    private final Set<String> printedLines = new HashSet<>();

    /** {@code lostNodes} are those that the operator declares lost if they are unreachable. */
    public RecoveryClient(AdminClient client, List<String> lostNodes, Consumer<String> progressListener) {
        this.client = client;
        this.lostNodes = lostNodes;
        this.progressListener = progressListener;
    }

    /** Returns, once all concerned partitions serve, those whose data loss it has accepted. */
    public List<Integer> resumePartitions(boolean acceptsDataLoss) throws InterruptedException {
        SortedSet<Integer> acceptedPartitions = new TreeSet<>();
        long startNanos = System.nanoTime();
        Progress progress = poll(List.of());
        while (!progress.outages().isEmpty()) {
            List<Outage> blocking = filterOutages(progress, Cause.LAST_REPLICA_UNREACHABLE).stream()
                    .filter(outage -> lostNodes.containsAll(outage.unreachableNodes()))
                    .toList();
            List<Outage> losses = filterOutages(progress, Cause.MAJORITY_LOST);
            // A node that is still starting may have the map that makes the metadata partition recoverable.
            List<Outage> waiting = filterOutages(
                    progress,
                    Cause.MAP_MISSING,
                    Cause.MINORITY_UNREACHABLE,
                    Cause.MAJORITY_UNREACHABLE,
                    Cause.LAST_REPLICA_UNREACHABLE,
                    Cause.UNRECOVERABLE);
            if (!blocking.isEmpty()) {
                throw new CommandException(joinLines(blocking, Outage::describeWithAdvice));
            }
            if (!losses.isEmpty() && !acceptsDataLoss) {
                throw new CommandException(describeRefusal(losses, progress.listLostPartitions()));
            }
            if (!waiting.isEmpty() && System.nanoTime() - startNanos > UNREACHABLE_TIMEOUT.toNanos()) {
                throw StratagraphException.retryable(joinLines(waiting, Outage::describeWithAdvice));
            }
            losses.stream()
                    .filter(loss -> !acceptedPartitions.containsAll(loss.partitions()))
                    .forEach(loss -> printOnce(loss.describeProblem() + " Accepting the loss of their writes."));
            waiting.forEach(outage -> printOnce("Waiting. " + outage.describeProblem()));
            acceptedPartitions.addAll(progress.listLostPartitions());
            Thread.sleep(POLL_INTERVAL);
            progress = poll(progress.listLostPartitions());
        }
        return List.copyOf(acceptedPartitions);
    }

    /** Throws if a partition waits for the operator, so that waiting for its nodes would be in vain. */
    public static void checkNoDecisionNeeded(AdminClient client) {
        Progress progress;
        try {
            progress = client.call(AdminProtocol.FIND_OUTAGES);
        } catch (StratagraphException | CommandException _) {
            // The front server does not listen yet, or the caller, who needs none to start nodes, has no credentials.
            return;
        }
        List<Outage> outages =
                progress.outages().stream().filter(Outage::needsDecision).toList();
        if (!outages.isEmpty()) {
            throw new CommandException(
                    "The nodes run, but cannot become ready.\n" + joinLines(outages, Outage::describeWithAdvice));
        }
    }

    private Progress poll(List<Integer> acceptedPartitions) {
        Request request =
                new Request(lostNodes, acceptedPartitions, Instant.now().getEpochSecond());
        return Retries.callWithRetries(() -> client.call(AdminProtocol.RECOVER_PARTITIONS, request));
    }

    private void printOnce(String line) {
        if (printedLines.add(line)) {
            progressListener.accept(line);
        }
    }

    private static String describeRefusal(List<Outage> losses, List<Integer> partitions) {
        String scope = partitions.equals(List.of(ClusterMap.METADATA_PARTITION))
                ? " Data partitions on these nodes may be affected too."
                : "";
        return "%s%s%nContinuing with the remaining replicas can lose acknowledged writes. %s Otherwise repeat the command with --accept-data-loss."
                .formatted(
                        joinLines(losses, Outage::describeProblem),
                        scope,
                        losses.getFirst().describeLosslessRemedy());
    }

    private static List<Outage> filterOutages(Progress progress, Cause... causes) {
        return progress.outages().stream()
                .filter(outage -> List.of(causes).contains(outage.cause()))
                .toList();
    }

    private static String joinLines(List<Outage> outages, Function<Outage, String> formatter) {
        return outages.stream().map(formatter).collect(Collectors.joining("\n"));
    }
}
