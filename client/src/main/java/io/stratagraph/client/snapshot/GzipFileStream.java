package io.stratagraph.client.snapshot;

import java.io.FileOutputStream;
import java.io.IOException;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes a file as a gzip stream at the fastest level. The file is durable once the stream is closed. */
final class GzipFileStream extends GZIPOutputStream {
    private static final int BUFFER_BYTES = 1 << 16;

    private final FileOutputStream file;

    GzipFileStream(FileOutputStream file) throws IOException {
        super(file, BUFFER_BYTES);
        this.file = file;
        def.setLevel(Deflater.BEST_SPEED);
    }

    @Override
    public void close() throws IOException {
        try {
            finish();
            file.getFD().sync();
        } finally {
            super.close();
        }
    }
}
