package io.stratagraph.client.files;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes a file as a gzip stream at the fastest level. */
public final class GzipFileStream extends GZIPOutputStream {
    private static final int BUFFER_BYTES = 1 << 16;

    public GzipFileStream(OutputStream file) throws IOException {
        super(file, BUFFER_BYTES);
        def.setLevel(Deflater.BEST_SPEED);
    }
}
