package io.stratagraph.server.warmup;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;

/**
 * Until it is closed, discards what the creating thread and its descendants log. An operator would take the elections of the
 * private cluster for real ones.
 */
final class LogFilter implements AutoCloseable {
    private final InheritableThreadLocal<Boolean> isMuted = new InheritableThreadLocal<>();
    private final PrintStream original = System.err;

    LogFilter() {
        isMuted.set(true);
        FilterOutputStream filter = new FilterOutputStream(original) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                if (isMuted.get() == null) {
                    out.write(bytes, offset, length);
                }
            }
        };
        System.setErr(new PrintStream(filter, true, original.charset()));
    }

    @Override
    public void close() {
        System.setErr(original);
    }
}
