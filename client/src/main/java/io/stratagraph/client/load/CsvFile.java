package io.stratagraph.client.load;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams the rows of one file, which may be compressed with gzip or bzip2. The header is the first line with a system column;
 * the separator is the one next to that column. An error that makes the rest of the file unreadable is a {@link
 * CommandException} that names the file, the line and the cause.
 */
final class CsvFile implements AutoCloseable {
    private static final int MAX_TITLE_LINE_COUNT = 20;
    private static final int BUFFER_SIZE = 1 << 20;
    private static final int SIGNATURE_BYTES = 4;

    private final Path path;
    private final FileChannel channel;
    private final CsvRow.Handler handler;
    private final Iterator<CsvRow> rows;
    private final CsvHeader header;
    private Charset charset;
    private int titleLineCount;

    CsvFile(Path path, CsvOptions options) throws IOException {
        this.path = path;
        this.charset = options.defaultCharset();
        this.channel = FileChannel.open(path);
        try {
            BufferedReader reader = openReader();
            char separator = skipToHeader(reader, options.columnNames());
            this.handler = new CsvRow.Handler(titleLineCount);
            this.rows = CsvReader.builder()
                    .fieldSeparator(separator)
                    .trimWhitespacesAroundQuotes(true)
                    .allowUnclosedQuote(false)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .build(handler, reader)
                    .iterator();
            this.header = new CsvHeader(rows.next(), options);
        } catch (IOException | UncheckedIOException | CsvParseException | StratagraphException exception) {
            channel.close();
            throw createError(titleLineCount + 1L, exception);
        }
    }

    private BufferedReader openReader() throws IOException {

        BOMInputStream text = BOMInputStream.builder()
                .setInputStream(openDecompressed())
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        if (text.hasBOM()) {
            charset = Charset.forName(text.getBOMCharsetName());
        }
        return new BufferedReader(new InputStreamReader(text, charset.newDecoder()));
    }

    private InputStream openDecompressed() throws IOException {
        InputStream bytes = new BufferedInputStream(Channels.newInputStream(channel));
        bytes.mark(SIGNATURE_BYTES);
        byte[] signature = bytes.readNBytes(SIGNATURE_BYTES);
        bytes.reset();
        if (ZipArchiveInputStream.matches(signature, signature.length)) {
            throw StratagraphException.invalidRequest(
                    "the file is a workbook or a zip archive; save it as CSV, or unpack it");
        }
        if (GzipCompressorInputStream.matches(signature, signature.length)) {
            return new GZIPInputStream(bytes, BUFFER_SIZE);
        }
        return BZip2CompressorInputStream.matches(signature, signature.length)
                ? new BZip2CompressorInputStream(bytes, true)
                : bytes;
    }

    /** Leaves {@code reader} at the start of the header, and returns the separator. */
    private char skipToHeader(BufferedReader reader, ColumnNames columnNames) throws IOException {
        Pattern headerPattern = columnNames.createHeaderPattern();
        for (; titleLineCount <= MAX_TITLE_LINE_COUNT; titleLineCount++) {
            reader.mark(BUFFER_SIZE);
            Matcher matcher = headerPattern.matcher(Objects.requireNonNullElse(reader.readLine(), ""));
            if (matcher.find()) {
                reader.reset();
                String before = Objects.requireNonNullElse(matcher.group("before"), ",");
                return Objects.requireNonNullElse(matcher.group("after"), before)
                        .charAt(0);
            }
        }
        titleLineCount = 0;
        throw StratagraphException.invalidRequest(
                "no header with the column %s, separated by commas, semicolons, tabs or bars, in the first %d lines (read as %s); --id-column names the id column of plain CSV"
                        .formatted(columnNames.getName(CsvHeader.ID), MAX_TITLE_LINE_COUNT, charset));
    }

    CsvHeader getHeader() {
        return header;
    }

    /** Returns the number of lines above the header. */
    int getTitleLineCount() {
        return titleLineCount;
    }

    /** Returns how many bytes of the file have been read. */
    long getPosition() throws IOException {
        return channel.position();
    }

    /** Returns the next row that is neither empty nor a repeated header, or null at the end. */
    @Nullable
    CsvRow readRow() {
        try {
            while (rows.hasNext()) {
                CsvRow row = rows.next();
                boolean isHeader = row.isHeader() || header.isPlainHeader(row);
                if (isHeader && !header.isRepeatedIn(row)) {
                    throw new CommandException(
                            "%s:%d: the row is a header that differs from the one in line %d, so the load stops here; give each header its own file. If the row is data, quote only the field that names a system column"
                                    .formatted(path, row.line(), titleLineCount + 1));
                }
                if (!isHeader && !row.isEmpty()) {
                    return row;
                }
            }
            return null;
        } catch (UncheckedIOException | CsvParseException exception) {
            throw createError(handler.getLine(), exception);
        }
    }

    private CommandException createError(long line, Exception exception) {
        String cause = switch (Objects.requireNonNullElse(exception.getCause(), exception)) {
            case CharacterCodingException _ ->
                "the text here or further on is not valid %s; save the file as UTF-8, or name its encoding with --encoding"
                        .formatted(charset);
            case StratagraphException invalid -> invalid.getDetail();
            case CsvParseException malformed -> "the row is not valid CSV: " + malformed.getMessage();
            case Throwable other -> "the file cannot be read: " + other.getMessage();
        };
        return new CommandException("%s:%d: %s".formatted(path, line, cause), exception);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
