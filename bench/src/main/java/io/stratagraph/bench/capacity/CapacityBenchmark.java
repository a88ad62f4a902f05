package io.stratagraph.bench.capacity;

import io.stratagraph.bench.capacity.Trial.Phase;
import io.stratagraph.bench.report.ReportFormatter;
import io.stratagraph.bench.report.RunReport;
import io.stratagraph.bench.report.RunResult;
import io.stratagraph.bench.run.RunPlan;
import io.stratagraph.bench.traffic.Category;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.model.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a series of trials on one graph. Writes make later reads heavier, so the number of operations before and in each
 * trial depends only on the settings, never on the speed of the servers. See journal/decisions/capacity-search.md.
 */
public final class CapacityBenchmark {
    /** Enough for seven steps up from the start rate, to ten times that rate, and for the step to shrink. */
    private static final int SEARCH_TRIAL_COUNT = 10;

    /** A trial of the search starts with this many unmeasured operations per measured one. */
    private static final double LEAD_IN_RATIO = 0.25;

    private static final int FIXED_RATE_LEAD_IN_SECONDS = 1;
    private static final int TRIALS_PER_FIXED_RATE = 4;

    /** Sends the traffic of a trial. */
    public interface TrialRunner {
        RunResult runTrial(RunPlan plan) throws IOException, InterruptedException;
    }

    /**
     * The settings of every series.
     *
     * @param edgeCount the generated edges of the graph
     * @param startRate the rate of the warm-up, and the first one of a search
     * @param maxStolenPercent a trial in which the host loses more of its time is discarded
     */
    public record Settings(
            long edgeCount,
            int writePercent,
            int startRate,
            int warmUpSeconds,
            int finalCheckCount,
            double maxStolenPercent,
            ToIntFunction<Category> latencyLimitMillis) {}

    private final Settings settings;
    private final TrialRunner runner;
    private final Consumer<String> progress;
    private final List<Trial> trials = new ArrayList<>();
    private long sentOperationCount;

    /** The graph must have had no traffic. An instance runs one series. */
    public CapacityBenchmark(Settings settings, TrialRunner runner, Consumer<String> progress) {
        this.settings = settings;
        this.runner = runner;
        this.progress = progress;
    }

    /** Approaches the capacity, then measures {@code trialCount} trials of {@code operationCount} operations around it. */
    public CapacityReport findCapacity(int trialCount, long operationCount) throws IOException, InterruptedException {
        warmUpCluster();
        RateStaircase staircase = new RateStaircase(settings.startRate());
        int totalCount = SEARCH_TRIAL_COUNT + trialCount;
        for (int index = 0; index < totalCount && !staircase.isExhausted(); index++) {
            RunPlan plan = new RunPlan(
                    staircase.getRate(),
                    (long) (operationCount * LEAD_IN_RATIO),
                    operationCount,
                    index == totalCount - 1 ? settings.finalCheckCount() : 0);
            Trial trial = runTrial(index < SEARCH_TRIAL_COUNT ? Phase.SEARCH : Phase.MEASUREMENT, plan);
            // A miss on a disturbed host says nothing about the rate.
            if (trial.report().withinLimits() || !trial.isDisturbed()) {
                staircase.recordTrial(trial.report().withinLimits());
            }
        }
        CapacityReport.Figures capacity = poolTrials(trial -> trial.report().withinLimits());
        CapacityReport.Figures allTrials = poolTrials(_ -> true);
        // Without a miss, the capacity may be any higher rate.
        boolean isBracketed = capacity != null && allTrials != null && capacity.trialCount() < allTrials.trialCount();
        return createReport(isBracketed && !staircase.isExhausted() ? capacity : null, allTrials, List.of());
    }

    /**
     * Measures each of {@code rates} for {@code durationSeconds}, after one unmeasured trial of each. The trials follow
     * the list forward and backward in turn, so that every rate has the same mean number of writes per edge.
     */
    public CapacityReport measureRates(List<Integer> rates, int durationSeconds)
            throws IOException, InterruptedException {
        warmUpCluster();
        for (int round = 0; round <= TRIALS_PER_FIXED_RATE; round++) {
            List<Integer> order = round % 2 == 0 ? rates : rates.reversed();
            for (int rate : order) {
                boolean isLast = round == TRIALS_PER_FIXED_RATE && rate == order.getLast();
                runTrial(
                        round == 0 ? Phase.WARM_UP : Phase.MEASUREMENT,
                        new RunPlan(
                                rate,
                                (long) rate * FIXED_RATE_LEAD_IN_SECONDS,
                                Math.ceilDiv((long) rate * durationSeconds, TRIALS_PER_FIXED_RATE),
                                isLast ? settings.finalCheckCount() : 0));
            }
        }
        List<CapacityReport.Figures> figures = rates.stream()
                .map(rate -> poolTrials(trial -> trial.report().offeredRate() == rate))
                .filter(Objects::nonNull)
                .toList();
        return createReport(null, null, figures);
    }

    private void warmUpCluster() throws IOException, InterruptedException {
        if (settings.warmUpSeconds() > 0) {
            runTrial(Phase.WARM_UP, RunPlan.fromSeconds(settings.startRate(), 0, settings.warmUpSeconds(), 0));
        }
    }

    private Trial runTrial(Phase phase, RunPlan plan) throws IOException, InterruptedException {
        RunResult result = runner.runTrial(plan);
        double writesPerEdge = Schedule.getWriteShare(settings.writePercent())
                * (sentOperationCount + plan.getOperationCount() / 2.0)
                / settings.edgeCount();
        sentOperationCount += plan.getOperationCount();
        boolean isDisturbed = result.usage().host().stolenPercent() > settings.maxStolenPercent()
                || !result.usage().unmeasuredProcesses().isEmpty();
        Trial trial = new Trial(phase, writesPerEdge, isDisturbed, result, createRunReport(result));
        if (!trial.isCorrect()) {
            throw new CommandException(
                    "The answers of a trial were wrong or missing:\n" + ReportFormatter.formatReport(trial.report()));
        }
        trials.add(trial);
        progress.accept(trial.summarize().formatLine());
        return trial;
    }

    /** Returns the figures of the undisturbed, measured trials that {@code filter} selects, or null if there is none. */
    private CapacityReport.@Nullable Figures poolTrials(Predicate<Trial> filter) {
        List<Trial> selected = trials.stream()
                .filter(trial -> trial.phase() == Phase.MEASUREMENT && !trial.isDisturbed())
                .filter(filter)
                .toList();
        return selected.stream()
                .map(Trial::result)
                .reduce(RunResult::append)
                .map(result -> new CapacityReport.Figures(
                        selected.size(),
                        selected.stream()
                                .mapToDouble(Trial::writesPerEdge)
                                .average()
                                .orElseThrow(),
                        createRunReport(result)))
                .orElse(null);
    }

    private RunReport createRunReport(RunResult result) {
        return RunReport.create(result, false, settings.latencyLimitMillis());
    }

    private CapacityReport createReport(
            CapacityReport.@Nullable Figures capacity,
            CapacityReport.@Nullable Figures allTrials,
            List<CapacityReport.Figures> rates) {
        return new CapacityReport(
                trials.stream().map(Trial::summarize).toList(),
                (int) trials.stream()
                        .filter(trial -> trial.phase() == Phase.MEASUREMENT && trial.isDisturbed())
                        .count(),
                trials.getLast().report().finalCheckCount(),
                rates,
                allTrials,
                capacity,
                capacity == null ? null : CapacityReport.Headline.create(capacity.report()));
    }
}
