package io.stratagraph.verification.faults.history;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A history on disk: gzipped JSON, one operation per line. */
public final class HistoryFile {
    /** The file also has derived fields, such as {@code ok}, for other tools. */
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private HistoryFile() {}

    public static void write(Path file, List<Operation> history) throws IOException {
        try (SequenceWriter writer = MAPPER.writer()
                .withRootValueSeparator("\n")
                .writeValues(new GZIPOutputStream(Files.newOutputStream(file)))) {
            writer.writeAll(history);
        }
    }

    public static List<Operation> read(Path file) throws IOException {
        try (MappingIterator<Operation> operations =
                MAPPER.readerFor(Operation.class).readValues(new GZIPInputStream(Files.newInputStream(file)))) {
            return operations.readAll();
        }
    }
}
