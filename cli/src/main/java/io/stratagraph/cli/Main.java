package io.stratagraph.cli;

import io.stratagraph.cli.backup.BackupCommand;
import io.stratagraph.cli.cluster.ClusterCommand;
import io.stratagraph.cli.index.IndexCommand;
import io.stratagraph.cli.node.NodeCommand;
import io.stratagraph.cli.schema.SchemaCommand;
import io.stratagraph.client.TerminalText;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.server.CommandSyntax;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code stratagraph} command. It exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
        name = "stratagraph",
        description = "A distributed graph database that speaks Gremlin.",
        version = "Stratagraph 0.1.0",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            ClusterCommand.class,
            NodeCommand.class,
            QueryCommand.class,
            LoadCommand.class,
            UserCommand.class,
            SchemaCommand.class,
            IndexCommand.class,
            GraphCommand.class,
            BackupCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        CommandLine commandLine = new CommandLine(new Main());
        for (CommandProvider provider : ServiceLoader.load(CommandProvider.class)) {
            provider.createCommands().forEach(commandLine::addSubcommand);
        }
        return CommandSyntax.configureParser(commandLine)
                .setExecutionExceptionHandler((error, command, parseResult) -> reportFailure(error, command));
    }

    private static int reportFailure(Exception error, CommandLine command) {
        Throwable cause = Futures.unwrap(error);
        switch (cause) {
            case CommandException _, StratagraphException _ ->
                command.getErr().println(TerminalText.escapeLines(String.valueOf(cause.getMessage())));
            case UncheckedIOException unchecked -> command.getErr().println(describeFailure(unchecked.getCause()));
            case IOException failure -> command.getErr().println(describeFailure(failure));
            default -> cause.printStackTrace(command.getErr());
        }
        return CommandLine.ExitCode.SOFTWARE;
    }

    private static String describeFailure(@Nullable IOException failure) {
        return switch (failure) {
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            case null, default -> String.valueOf(failure);
        };
    }
}
