package io.stratagraph.server;

import io.stratagraph.model.CommandException;
import io.stratagraph.runtime.Futures;
import java.security.Security;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/**
 * The entry point of every node's process, which is started with {@link JvmOptions}. It logs the cause of each exit that
 * it can observe. The JVM reports its own crashes and an exhausted heap, and only the parent process sees a SIGKILL.
 */
public final class NodeMain {
    static {
        // Formatted numbers become names and protocol text. The logger takes its date format from the locale when it is
        // created.
        Locale.setDefault(Locale.ROOT);
    }

    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
    private static final String SIGNAL_THREAD_SUFFIX = " handler";

    private NodeMain() {}

    public static void main(String[] arguments) {
        ExitLogFilter logFilter = ExitLogFilter.installFilter();
        limitAddressCache();
        HeapPreToucher.start();
        Runtime.getRuntime().addShutdownHook(new Thread(NodeMain::logSignal));
        CommandLine commandLine = CommandSyntax.configureParser(new CommandLine(new NodeRunCommand()))
                .setCommandName("stratagraph node run")
                .setExecutionExceptionHandler((error, _, _) -> logFailure(error, logFilter));
        commandLine.getCommandSpec().mixinStandardHelpOptions(true).version(CommandSyntax.VERSION);
        int exitStatus;
        try {
            exitStatus = commandLine.execute(arguments);
        } catch (Error error) {
            // Without an exit, the threads that have started would keep the process alive.
            exitStatus = logFailure(error, logFilter);
        }
        System.exit(exitStatus);
    }

    /** A peer may return under a new address. By default the JVM keeps an address for 30 s, and a failure for 10 s. */
    static void limitAddressCache() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    /** The JDK has no supported API for signals, but it runs the shutdown from a thread that it names after the signal. */
    private static void logSignal() {
        Thread.getAllStackTraces().keySet().stream()
                .map(Thread::getName)
                .filter(name -> name.matches("SIG[A-Z]+" + SIGNAL_THREAD_SUFFIX))
                .forEach(name -> LOG.info("Exiting: received signal={}", name.replace(SIGNAL_THREAD_SUFFIX, "")));
    }

    private static int logFailure(Throwable error, ExitLogFilter logFilter) {
        logFilter.muteOtherThreads();
        Throwable cause = Futures.unwrap(error);
        Optional<String> message = CommandException.describeFailure(cause);
        if (message.isPresent()) {
            LOG.error("Exiting: {}", message.get());
        } else {
            LOG.error("Exiting after an unexpected error", cause);
        }
        return CommandLine.ExitCode.SOFTWARE;
    }
}
