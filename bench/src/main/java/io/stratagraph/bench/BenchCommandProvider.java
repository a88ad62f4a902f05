package io.stratagraph.bench;

import io.stratagraph.cli.CommandProvider;
import java.util.List;
import picocli.CommandLine.Command;

/** Adds {@code bench} and {@code demo} to the command line. */
public final class BenchCommandProvider implements CommandProvider {
    @Command(
            name = "bench",
            description = "Load and run the fraud-check benchmark.",
            subcommands = {BenchLoadCommand.class, BenchRunCommand.class, BenchHotKeysCommand.class})
    private static final class BenchCommand {}

    @Override
    public List<Object> createCommands() {
        return List.of(new BenchCommand(), new DemoCommand());
    }
}
