package io.stratagraph.bench;

import io.stratagraph.cli.CommandProvider;
import java.util.List;

/** Adds {@code bench} and {@code demo} to the command line. */
public final class BenchCommandProvider implements CommandProvider {
    @Override
    public List<Object> createCommands() {
        return List.of(new BenchCommand(), new DemoCommand());
    }
}
