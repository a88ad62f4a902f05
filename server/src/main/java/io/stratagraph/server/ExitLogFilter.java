package io.stratagraph.server;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cause of an exit at the end of the log. Other threads run until the JVM halts, and would log the failures that
 * follow from that cause.
 */
final class ExitLogFilter extends FilterOutputStream {
    private volatile @Nullable Thread exitingThread;

    private ExitLogFilter(PrintStream original) {
        super(original);
    }

    /** Filters {@link System#err}, to which the log is written. */
    static ExitLogFilter installFilter() {
        ExitLogFilter filter = new ExitLogFilter(System.err);
        System.setErr(new PrintStream(filter, true, System.err.charset()));
        return filter;
    }

    /** From now on, discards what any other thread writes. */
    void muteOtherThreads() {
        exitingThread = Thread.currentThread();
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        Thread thread = exitingThread;
        if (thread == null || thread.equals(Thread.currentThread())) {
            out.write(bytes, offset, length);
        }
    }
}
