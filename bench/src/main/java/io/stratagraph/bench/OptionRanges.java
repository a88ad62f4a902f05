package io.stratagraph.bench;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Reports a numeric option outside its range as a usage error. */
final class OptionRanges {
    private OptionRanges() {}

    static void requireWithin(CommandSpec command, String option, long value, long min, long max) {
        if (value < min || value > max) {
            throw new ParameterException(
                    command.commandLine(), "%s=%d must be from %d to %d".formatted(option, value, min, max));
        }
    }
}
