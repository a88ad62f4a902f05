package io.stratagraph.server;

import io.stratagraph.runtime.NodeAddress;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** The parsing rules that {@code node run} shares with all other commands. */
public final class CommandSyntax {
    /** The output of {@code --version}. */
    public static final String VERSION = "Stratagraph 0.5.0";

    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    /** A scheme and one slash, because tools that normalize paths remove the second. */
    private static final Pattern URL_PREFIX = Pattern.compile("(?<scheme>[A-Za-z][A-Za-z0-9+.-]+):/");

    private CommandSyntax() {}

    /** Affects only the subcommands that {@code commandLine} already has. */
    public static CommandLine configureParser(CommandLine commandLine) {
        return commandLine
                .registerConverter(NodeAddress.class, NodeAddress::parse)
                .registerConverter(Path.class, CommandSyntax::parseLocalPath)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                // For --node-option=--tls-ca=FILE, whose value is also an option of the command.
                .setAllowOptionsAsOptionParameters(true)
                .setExecutionStrategy(CommandSyntax::executeCommand);
    }

    /** {@link Path#of} would take {@code s3://bucket/key} for a relative path. The error omits the rest of the URL, which may hold a password. */
    public static Path parseLocalPath(String argument) {
        Matcher url = URL_PREFIX.matcher(argument);
        if (url.lookingAt()) {
            throw new CommandLine.TypeConversionException(
                    "a URL with scheme=%1$s is not supported; pass a local path, and write ./%1$s:/ for a directory of that name"
                            .formatted(url.group("scheme")));
        }
        return Path.of(argument);
    }

    /** The JVM has replaced the bytes that it could not decode with U+FFFD. */
    private static int executeCommand(CommandLine.ParseResult parsed) {
        for (int index = 0; index < parsed.originalArgs().size(); index++) {
            if (parsed.originalArgs().get(index).indexOf(REPLACEMENT_CHARACTER) >= 0) {
                throw new CommandLine.ParameterException(
                        parsed.commandSpec().commandLine(),
                        "Argument %d is not valid %s text. Pass it as UTF-8, on a system that has the locale C.UTF-8; in a query, write U+FFFD itself as \\uFFFD"
                                .formatted(index + 1, System.getProperty("native.encoding")));
            }
        }
        return new CommandLine.RunLast().execute(parsed);
    }
}
