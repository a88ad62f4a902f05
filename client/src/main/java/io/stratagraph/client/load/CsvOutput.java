package io.stratagraph.client.load;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.stratagraph.client.snapshot.OutputDirectory;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Writes vertices or edges as gzipped CSV files that {@link CsvLoader} reads back exactly. The columns are not known in advance, so
 * a page that needs a new one starts the next file.
 */
public final class CsvOutput implements Closeable {
    private final OutputDirectory directory;
    private final String namePrefix;
    private final OutputLayout layout;
    private @Nullable CsvWriter file;
    private int nextFileNumber;
    private int columnCount;

    public CsvOutput(OutputDirectory directory, String namePrefix, boolean isEdgeFile) throws IOException {
        this.directory = directory;
        this.namePrefix = namePrefix;
        this.layout = new OutputLayout(isEdgeFile);
        this.nextFileNumber = directory.findNextFileNumber(namePrefix);
    }

    public void writeVertices(List<VertexRecord> vertices) throws IOException {
        writeRows(vertices.stream().map(layout::convertVertex).toList());
    }

    public void writeEdges(List<EdgeRecord> edges) throws IOException {
        writeRows(edges.stream().map(layout::convertEdge).toList());
    }

    private void writeRows(List<@Nullable String[]> rows) throws IOException {
        if (file == null || columnCount < layout.getHeader().size()) {
            close();
            String name = String.format(Locale.ROOT, "%s-%03d.csv.gz", namePrefix, nextFileNumber++);
            file = CsvWriter.builder()
                    .lineDelimiter(LineDelimiter.LF)
                    .quoteStrategy(new ExactQuoting())
                    .build(directory.createGzipFile(name));
            file.writeRecord(layout.getHeader());
            columnCount = layout.getHeader().size();
        }
        for (@Nullable String[] row : rows) {
            file.writeRecord(row.length == columnCount ? row : Arrays.copyOf(row, columnCount));
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    /** Quotes what the loader would otherwise strip, read as blank or take for a header. */
    private static final class ExactQuoting implements QuoteStrategy {
        private static final char BYTE_ORDER_MARK = 0xFEFF;

        @Override
        public boolean quoteEmpty(int lineNumber, int fieldIndex) {
            return true;
        }

        @Override
        public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
            return lineNumber != 1
                    && (value.charAt(0) == BYTE_ORDER_MARK
                            || Character.isWhitespace(value.charAt(0))
                            || Character.isWhitespace(value.charAt(value.length() - 1))
                            || OutputLayout.containsSystemName(value));
        }
    }
}
