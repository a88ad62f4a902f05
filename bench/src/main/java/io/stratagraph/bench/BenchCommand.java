package io.stratagraph.bench;

import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = "Load and run the fraud-check benchmark, or measure contended keys.",
        subcommands = {
            BenchLoadCommand.class,
            CacheRatioCommand.class,
            CapacityCommand.class,
            BenchRunCommand.class,
            CheckRingsCommand.class,
            IsolationCommand.class,
            RestartCommand.class,
            StressCommand.class,
            ShapesCommand.class,
            FeaturesCommand.class,
            ContentionCommand.HotKey.class,
            ContentionCommand.Payments.class,
            ContentionCommand.Counter.class
        })
final class BenchCommand {}
