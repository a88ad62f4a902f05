package io.stratagraph.client.load;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.stratagraph.client.files.Location;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams the rows of one file, which may be compressed with gzip or bzip2. The header is the first line with a system column;
 * the separator is the one next to that column. An error that makes the rest of the file unreadable is a {@link
 * CommandException} that names the file, the line and the cause.
 */
final class CsvFile implements AutoCloseable {
    private static final int MAX_TITLE_LINE_COUNT = 20;
    private static final int MAX_LOOKAHEAD_ROW_COUNT = 20;
    private static final Pattern EXPORT_FILE_NAME = Pattern.compile("(vertices|edges)-\\d{5}-\\d{3,}\\.csv(\\.gz)?");
    private static final int BUFFER_SIZE = 1 << 20;

    /** Keeps an unclosed quote from filling the heap. One field of an export can hold a whole vertex. */
    private static final int MAX_FIELD_LENGTH = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 16 << 20, 1 << 30);

    private final Location path;
    private final BoundedInputStream input;
    private final CsvRow.Handler handler;
    private final Iterator<CsvRow> rows;
    private final CsvHeader header;
    private final @Nullable PlainHeaderDetector plainHeaderDetector;
    private final Deque<CsvRow> lookaheadRows = new ArrayDeque<>();
    private Charset charset;
    private int titleLineCount;
    private long firstAmbiguousLine;

    CsvFile(Location path, CsvOptions options) throws IOException {
        this.path = path;
        this.charset = options.defaultCharset();
        this.input =
                BoundedInputStream.builder().setInputStream(path.openInput()).get();
        try {
            BufferedReader reader = openReader();
            char separator = skipToHeader(reader, options.columnNames());
            this.handler = new CsvRow.Handler(titleLineCount);
            this.rows = CsvReader.builder()
                    .fieldSeparator(separator)
                    .maxBufferSize(MAX_FIELD_LENGTH)
                    .trimWhitespacesAroundQuotes(true)
                    .allowUnclosedQuote(false)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .build(handler, reader)
                    .iterator();
            this.header = new CsvHeader(rows.next(), options, isExportFile(path));
            this.plainHeaderDetector = header.createPlainHeaderDetector(this::peekRows);
        } catch (IOException | UncheckedIOException | CsvParseException | StratagraphException exception) {
            input.close();
            throw createError(titleLineCount + 1L, exception);
        }
    }

    static boolean isExportFile(Location path) {
        return EXPORT_FILE_NAME.matcher(path.getName()).matches();
    }

    private BufferedReader openReader() throws IOException {
        CsvText text = CsvText.open(input, charset);
        charset = text.charset();
        return new BufferedReader(new InputStreamReader(text.bytes(), charset.newDecoder()));
    }

    /** Returns whether the start of the file can be read and has no header line, valid or not, whatever invalid characters it has. */
    static boolean lacksHeaderLine(Location path, CsvOptions options) {
        try (InputStream file = path.openInput()) {
            CsvText text = CsvText.open(file, options.defaultCharset());
            return new String(text.bytes().readNBytes(BUFFER_SIZE), text.charset())
                    .lines()
                    .limit(MAX_TITLE_LINE_COUNT + 1)
                    .noneMatch(options.columnNames().createHeaderPattern().asPredicate());
        } catch (StratagraphException archive) {
            return true;
        } catch (IOException unreadable) {
            return false;
        }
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

    /** Returns the first line that was skipped as a repeated header although it may be an id, or 0. */
    long getFirstAmbiguousLine() {
        return firstAmbiguousLine;
    }

    /** Returns how many bytes of the file have been read. */
    long getPosition() {
        return input.getCount();
    }

    /** Returns the next row that is neither empty nor a repeated header, or null at the end. */
    @Nullable
    CsvRow readRow() {
        try {
            boolean followsEmptyRow = false;
            while (!lookaheadRows.isEmpty() || rows.hasNext()) {
                CsvRow row = lookaheadRows.isEmpty() ? rows.next() : lookaheadRows.remove();
                boolean isOnlyColumn = plainHeaderDetector != null && header.hasOneColumn();
                boolean isHeader = header.isHeader(row)
                        || (plainHeaderDetector != null
                                && !(isOnlyColumn && header.isEscapedValue(row))
                                && plainHeaderDetector.isHeader(
                                        row, row.line() <= MAX_TITLE_LINE_COUNT + 1, followsEmptyRow));
                followsEmptyRow = row.isEmpty();
                if (isHeader && !header.isRepeatedIn(row)) {
                    throw new CommandException(
                            "%s:%d: the row is a header that differs from the one in line %d, so the load stops here; give each header its own file, and delete a title line that names the id column. If the row is data, quote only the field that names a system column"
                                    .formatted(path, row.line(), titleLineCount + 1));
                }
                if (isHeader && isOnlyColumn && firstAmbiguousLine == 0) {
                    firstAmbiguousLine = row.line();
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

    /** Returns the next few rows that are not empty, without consuming them. */
    private List<CsvRow> peekRows() {
        while (lookaheadRows.size() < MAX_LOOKAHEAD_ROW_COUNT && rows.hasNext()) {
            lookaheadRows.add(rows.next());
        }
        return lookaheadRows.stream().filter(row -> !row.isEmpty()).toList();
    }

    private CommandException createError(long line, Exception exception) {
        String cause = switch (Objects.requireNonNullElse(exception.getCause(), exception)) {
            case CharacterCodingException _ ->
                "the text here or further on is not valid %s; save the file as UTF-8, or name its encoding with --encoding"
                        .formatted(charset);
            case StratagraphException invalid -> invalid.getDetail();
            case CsvParseException malformed -> "the row is not valid CSV: " + malformed.getMessage();
            case EOFException _ -> "the file cannot be read: it is truncated";
            case Throwable other -> "the file cannot be read: " + other.getMessage();
        };
        return new CommandException("%s:%d: %s".formatted(path, line, cause), exception);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
