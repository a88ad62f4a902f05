package io.stratagraph.client.load;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;

/** Shows progress in one line that is redrawn on a terminal, or in a line every 10 seconds otherwise. Thread-safe. */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 30;

    private final PrintWriter output;
    private final boolean isTerminal;
    private final long startNanos = System.nanoTime();
    private long lastDrawNanos = startNanos;
    private boolean isLineOpen;

    public ProgressBar(PrintWriter output) {
        this.output = output;
        this.isTerminal = isTerminal();
    }

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 there is again no console without a terminal.
    private static boolean isTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    synchronized void update(double fraction, long rowCount) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastDrawNanos
                < Duration.ofMillis(isTerminal ? 200 : 10_000).toNanos()) {
            return;
        }
        lastDrawNanos = nowNanos;
        double seconds = (nowNanos - startNanos) / 1e9;
        output.format(
                Locale.ROOT,
                isTerminal ? "\r%s\033[K" : "%s%n",
                String.format(
                        Locale.ROOT,
                        "[%-" + WIDTH + "s] %3.0f%%  %,d rows  %,.0f rows/s  %.0f s left",
                        "=".repeat((int) (fraction * WIDTH)),
                        fraction * 100,
                        rowCount,
                        rowCount / seconds,
                        fraction > 0 ? seconds * (1 - fraction) / fraction : 0));
        output.flush();
        isLineOpen = isTerminal;
    }

    /** Prints {@code line} in place of the bar, which returns with the next update. */
    synchronized void printLine(String line) {
        close();
        output.println(line);
        output.flush();
    }

    @Override
    public synchronized void close() {
        if (isLineOpen) {
            output.print("\r\033[K");
            output.flush();
            isLineOpen = false;
        }
    }
}
