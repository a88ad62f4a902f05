package io.stratagraph.cli;

import io.stratagraph.cli.backup.BackupCommand;
import io.stratagraph.cli.cluster.ClusterCommand;
import io.stratagraph.cli.index.IndexCommand;
import io.stratagraph.cli.node.NodeCommand;
import io.stratagraph.cli.options.LocationConverter;
import io.stratagraph.cli.schema.SchemaCommand;
import io.stratagraph.client.TerminalText;
import io.stratagraph.client.files.Location;
import io.stratagraph.model.CommandException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.server.CommandSyntax;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code stratagraph} command. It exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
        name = "stratagraph",
        description = "A distributed graph database that speaks Gremlin.",
        version = CommandSyntax.VERSION,
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            ClusterCommand.class,
            NodeCommand.class,
            QueryCommand.class,
            QueriesCommand.class,
            LoadCommand.class,
            ExportCommand.class,
            ChangesCommand.class,
            ComponentsCommand.class,
            UserCommand.class,
            SchemaCommand.class,
            IndexCommand.class,
            GraphCommand.class,
            VertexCommand.class,
            BackupCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        CommandLine commandLine =
                createCommandLine().setOut(createWriter(System.out)).setErr(createWriter(System.err));
        int exitStatus = commandLine.execute(arguments);
        if (commandLine.getOut().checkError() && exitStatus == CommandLine.ExitCode.OK) {
            commandLine.getErr().println("The command has run, but its result cannot be written to standard output");
            exitStatus = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(exitStatus);
    }

    /** Its {@code checkError()} also reports the errors of {@code stream}. */
    private static PrintWriter createWriter(PrintStream stream) {
        return new PrintWriter(stream, true, StandardCharsets.UTF_8);
    }

    public static CommandLine createCommandLine() {
        CommandLine commandLine = new CommandLine(new Main());
        for (CommandProvider provider : ServiceLoader.load(CommandProvider.class)) {
            provider.createCommands().forEach(commandLine::addSubcommand);
        }
        return CommandSyntax.configureParser(commandLine)
                .registerConverter(Location.class, new LocationConverter())
                .setExecutionExceptionHandler((error, command, parseResult) -> reportFailure(error, command));
    }

    private static int reportFailure(Exception error, CommandLine command) {
        Throwable cause = Futures.unwrap(error);
        CommandException.describeFailure(cause)
                .map(TerminalText::escapeLines)
                .ifPresentOrElse(command.getErr()::println, () -> cause.printStackTrace(command.getErr()));
        return CommandLine.ExitCode.SOFTWARE;
    }
}
