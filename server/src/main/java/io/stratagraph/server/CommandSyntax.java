package io.stratagraph.server;

import io.stratagraph.runtime.NodeAddress;
import picocli.CommandLine;

/** The parsing rules that {@code node run} shares with all other commands. */
public final class CommandSyntax {
    /** The output of {@code --version}. */
    public static final String VERSION = "Stratagraph 0.3.0";

    private CommandSyntax() {}

    /** Affects only the subcommands that {@code commandLine} already has. */
    public static CommandLine configureParser(CommandLine commandLine) {
        return commandLine
                .registerConverter(NodeAddress.class, NodeAddress::parse)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                // For --node-option=--tls-ca=FILE, whose value is also an option of the command.
                .setAllowOptionsAsOptionParameters(true);
    }
}
