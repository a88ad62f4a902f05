package io.stratagraph.cli.cluster;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.protocol.split.SplitMethods.SplitProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Polls the cluster until a partition is replaced. A copy that has begun continues if this command is interrupted. */
@Command(name = "split", description = "Split a partition in two while it serves; return when both parts do.")
@SuppressWarnings("NullAway.Init")
final class ClusterSplitCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Long enough for an election of the metadata partition or of the source. */
    private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_ATTEMPT_COUNT = 5;

    private record Result(int partition, List<Integer> successors) {}

    @Option(
            names = "--partition",
            paramLabel = "P",
            required = true,
            description = "The partition's id, as `cluster status --json` lists it.")
    private int partition;

    @Option(
            names = "--at",
            paramLabel = "SLOT",
            description = "The first slot of the second part (default: the middle of the partition's slots).")
    private @Nullable Integer slot;

    @Mixin
    private FrontSelection front;

    @Mixin
    private OutputOptions output;

    private String lastProgressLine = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        AdminClient client = front.createClient().withLazyBinding();
        Set<List<Integer>> attempts = new HashSet<>();
        while (true) {
            SplitProgress progress = pollProgress(client);
            if (progress.done()) {
                output.printResult(new Result(partition, progress.targets()), progress.message());
                return 0;
            }
            if (!progress.targets().isEmpty()
                    && attempts.add(progress.targets())
                    && attempts.size() > MAX_ATTEMPT_COUNT) {
                throw new CommandException("The split was cancelled %d times, and one more attempt is running. %s"
                        .formatted(MAX_ATTEMPT_COUNT, progress.message()));
            }
            printChangedProgress(progress.message());
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private SplitProgress pollProgress(AdminClient client) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + UNAVAILABLE_TIMEOUT.toNanos();
        while (true) {
            try {
                return client.call(
                        AdminProtocol.SPLIT_PARTITION,
                        new SplitMethods.SplitRequest(partition, slot == null ? List.of() : List.of(slot)));
            } catch (StratagraphException e) {
                if (!e.getCode().isTransient() || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                printChangedProgress("Retrying: " + e.getDetail());
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void printChangedProgress(String line) {
        if (!line.equals(lastProgressLine)) {
            lastProgressLine = line;
            output.printProgress(line);
        }
    }
}
