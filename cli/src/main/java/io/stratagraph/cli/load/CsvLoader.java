package io.stratagraph.cli.load;

import io.stratagraph.cli.CommandException;
import io.stratagraph.protocol.load.LoadRow;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Loads a set of CSV files: checks all headers first, then loads the vertex files, then the edge files. */
final class CsvLoader {
    /** Keeps a batch of wide rows well below the size limit of a transaction. */
    private static final int MAX_BATCH_CHARACTERS = 1 << 20;

    private record Batch(Path path, CsvHeader header, List<CsvRow> rows, double progress) implements BatchSource {
        @Override
        public int getRowCount() {
            return rows.size();
        }

        @Override
        public LoadRow buildRow(int rowIndex) {
            return header.convertRow(rows.get(rowIndex));
        }

        @Override
        public String getLocation(int rowIndex) {
            return path + ":" + rows.get(rowIndex).line();
        }

        @Override
        public double getProgress() {
            return progress;
        }
    }

    private final Charset charset;
    private final int batchRowCount;
    private final List<Path> vertexFiles = new ArrayList<>();
    private final List<Path> edgeFiles = new ArrayList<>();
    private long totalBytes;
    private long finishedBytes;

    /** Reads the headers of {@code paths}. A directory stands for the files in it. */
    CsvLoader(List<Path> paths, Charset charset, int batchRowCount, Consumer<String> notices) throws IOException {
        this.charset = charset;
        this.batchRowCount = batchRowCount;
        for (Path argument : paths) {
            for (Path path : listFiles(argument)) {
                addFile(path, notices);
            }
        }
    }

    private static List<Path> listFiles(Path path) throws IOException {
        if (Files.isRegularFile(path)) {
            return List.of(path);
        }
        if (!Files.isDirectory(path)) {
            throw new CommandException(path + ": no such regular file or directory");
        }
        try (Stream<Path> entries = Files.list(path)) {
            List<Path> files = entries.filter(entry -> Files.isRegularFile(entry)
                            && entry.getFileName().toString().matches("(?i)[^.].*\\.[ct]sv(\\.gz)?"))
                    .sorted()
                    .toList();
            if (files.isEmpty()) {
                throw new CommandException(path + ": the directory has no .csv, .tsv, .csv.gz or .tsv.gz file");
            }
            return files;
        }
    }

    private void addFile(Path path, Consumer<String> notices) throws IOException {
        try (CsvFile file = new CsvFile(path, charset)) {
            (file.getHeader().isEdgeFile() ? edgeFiles : vertexFiles).add(path);
            totalBytes += Files.size(path);
            if (file.getTitleLineCount() > 0) {
                notices.accept("%s: skipping %d lines above the header".formatted(path, file.getTitleLineCount()));
            }
            if (file.getHeader().isFullyQuoted()) {
                notices.accept(path + ": the whole header is quoted, so \"\" is read as a blank field");
            }
        }
    }

    BulkLoader.Summary loadFiles(BulkLoader loader) throws IOException, InterruptedException {
        for (Path path : vertexFiles) {
            submitFile(path, loader);
        }
        loader.awaitBatches();
        for (Path path : edgeFiles) {
            submitFile(path, loader);
        }
        return loader.awaitBatches();
    }

    private void submitFile(Path path, BulkLoader loader) throws IOException, InterruptedException {
        try (CsvFile file = new CsvFile(path, charset)) {
            List<CsvRow> rows;
            do {
                rows = readBatch(file);
            } while (!rows.isEmpty() && loader.submit(new Batch(path, file.getHeader(), rows, getProgress(file))));
            finishedBytes += file.getPosition();
        }
    }

    private List<CsvRow> readBatch(CsvFile file) {
        List<CsvRow> rows = new ArrayList<>();
        for (long characterCount = 0; rows.size() < batchRowCount && characterCount < MAX_BATCH_CHARACTERS; ) {
            CsvRow row = file.readRow();
            if (row == null) {
                break;
            }
            rows.add(row);
            characterCount += row.characterCount();
        }
        return rows;
    }

    private double getProgress(CsvFile file) throws IOException {
        return Math.min(1, (double) (finishedBytes + file.getPosition()) / totalBytes);
    }
}
