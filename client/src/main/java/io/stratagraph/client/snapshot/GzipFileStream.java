package io.stratagraph.client.snapshot;

import io.stratagraph.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Replaces a file with a gzip stream at the fastest level. The file is durable once the stream is closed. */
public final class GzipFileStream extends GZIPOutputStream {
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path file;

    public GzipFileStream(Path file) throws IOException {
        super(Files.newOutputStream(file), BUFFER_BYTES);
        this.file = file;
        def.setLevel(Deflater.BEST_SPEED);
    }

    @Override
    public void close() throws IOException {
        super.close();
        DurableFiles.syncPath(file);
    }
}
