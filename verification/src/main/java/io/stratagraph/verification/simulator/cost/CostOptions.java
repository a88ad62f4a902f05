package io.stratagraph.verification.simulator.cost;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The cost mode of the simulator's command. */
public final class CostOptions {
    /** Relative to the root of the repository. */
    static final Path RECORDED_FILE = Path.of("verification", "recorded-costs.txt");

    @Option(
            names = "--costs",
            required = true,
            description =
                    "Count what each operation of the benchmark costs, and fail if a count exceeds its recorded value.")
    boolean isSelected;

    @Option(names = "--record", description = "With --costs, rewrite the recorded values.")
    private boolean recordsCosts;

    @Option(
            names = "--front-cache",
            description = "With --costs, only print the counts, with a cache in each front server.")
    private boolean hasFrontCache;

    @Option(
            names = "--java-option",
            paramLabel = "OPTION",
            description = "With --costs, an option of the JVM that counts, as for a profiler.")
    private List<String> javaOptions = new ArrayList<>();

    /** Prints the costs and how they differ from the recorded ones, and returns the exit status. */
    public int reportCosts(long seed) throws IOException, InterruptedException {
        CostTable table = CostProcess.countCosts(seed, hasFrontCache, javaOptions);
        System.out.print(table.formatText());
        if (hasFrontCache) {
            return 0;
        }
        if (recordsCosts) {
            // The old file is not read, so that this also resolves a merge conflict in it.
            Files.writeString(RECORDED_FILE, table.formatText());
            System.out.println("Wrote " + RECORDED_FILE);
            return 0;
        }
        List<CostTable.Change> changes = table.listChanges(CostTable.parseText(Files.readString(RECORDED_FILE)));
        changes.forEach(System.out::println);
        System.out.println(
                changes.isEmpty()
                        ? "Every count is within the margin of its recorded value."
                        : "To accept these changes, run: bin/simulate --costs --record");
        return changes.stream().anyMatch(CostTable.Change::isGrowth) ? 1 : 0;
    }
}
