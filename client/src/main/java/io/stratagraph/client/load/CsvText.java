package io.stratagraph.client.load;

import io.stratagraph.model.StratagraphException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** The decompressed bytes of a file, after its byte order mark, and their encoding. */
record CsvText(InputStream bytes, Charset charset) {
    private static final int SIGNATURE_BYTES = 5;

    /** The magic number, and the first byte of a page header or, without rows, of the footer. No text has that byte. */
    private static final byte[] PARQUET_SIGNATURE = {'P', 'A', 'R', '1', 0x15};

    private static final int BUFFER_BYTES = 1 << 16;

    static CsvText open(InputStream file, Charset defaultCharset) throws IOException {
        BOMInputStream text = BOMInputStream.builder()
                .setInputStream(openDecompressed(file))
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        return new CsvText(text, text.hasBOM() ? Charset.forName(text.getBOMCharsetName()) : defaultCharset);
    }

    private static InputStream openDecompressed(InputStream file) throws IOException {
        InputStream bytes = new BufferedInputStream(file, BUFFER_BYTES);
        bytes.mark(SIGNATURE_BYTES);
        byte[] signature = bytes.readNBytes(SIGNATURE_BYTES);
        bytes.reset();
        if (ZipArchiveInputStream.matches(signature, signature.length)) {
            throw StratagraphException.invalidRequest(
                    "the file is a workbook or a zip archive; save it as CSV, or unpack it");
        }
        if (Arrays.equals(signature, PARQUET_SIGNATURE)) {
            throw StratagraphException.invalidRequest(
                    "the file is in the Parquet format, which is not supported; convert it to CSV");
        }
        if (GzipCompressorInputStream.matches(signature, signature.length)) {
            // The JDK's stream takes a damaged header of a later member for the end of the file.
            return GzipCompressorInputStream.builder()
                    .setInputStream(bytes)
                    .setDecompressConcatenated(true)
                    .get();
        }
        return BZip2CompressorInputStream.matches(signature, signature.length)
                ? new BZip2CompressorInputStream(bytes, true)
                : bytes;
    }
}
