package io.stratagraph.client.load;

import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.ResumableOutput;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.load.LoadRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Loads a set of CSV files: checks all headers first, then loads the vertex files, then the edge files. */
public final class CsvLoader {
    /** Keeps a batch of wide rows well below the size limit of a transaction. */
    private static final int MAX_BATCH_CHARACTERS = 1 << 20;

    private static final Pattern CSV_FILE_NAME = Pattern.compile("(?i).*\\.[ct]sv(\\.gz|\\.bz2)?");

    private static final Pattern COMPRESSED_FILE_NAME = Pattern.compile("(?i).*\\.(gz|bz2)");

    /** Documents and scripts, which may quote the names of system columns. */
    private static final Pattern DOCUMENT_FILE_NAME =
            Pattern.compile("(?i)readme.*|.*\\.(md|rst|html?|json|ya?ml|py|sh|sql|log)");

    /** {@code refusedIds} are the vertices of all bad rows with a label. */
    private record Batch(Location path, CsvHeader header, List<CsvRow> rows, double progress, Set<ElementId> refusedIds)
            implements BatchSource {
        @Override
        public int getRowCount() {
            return rows.size();
        }

        @Override
        public LoadRow buildRow(int rowIndex) {
            LoadRow row = header.convertRow(rows.get(rowIndex));
            if (row instanceof LoadRow.VertexRow vertex && vertex.label() == null && refusedIds.contains(vertex.id())) {
                throw StratagraphException.invalidRequest(
                        "the row has no label, and a row with the label of id=%s is bad; correct that one"
                                .formatted(vertex.id()));
            }
            return row;
        }

        @Override
        public void handleBadRow(int rowIndex) {
            ElementId id = header.findVertexId(rows.get(rowIndex));
            if (id != null && header.hasLabel(rows.get(rowIndex))) {
                refusedIds.add(id);
            }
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

    private final CsvOptions options;
    private final Consumer<String> rowNotices;
    private final int batchRowCount;
    private final List<Location> vertexFiles = new ArrayList<>();
    private final List<Location> edgeFiles = new ArrayList<>();
    private final Set<String> systemColumns = new HashSet<>();
    private final Set<ElementId> refusedIds = ConcurrentHashMap.newKeySet();
    private long totalBytes;
    private long finishedBytes;

    /** Reads the headers of {@code paths}. A directory stands for the files below it that are not hidden. */
    public CsvLoader(List<Location> paths, CsvOptions options, int batchRowCount, Consumer<String> notices)
            throws IOException {
        this.options = options;
        this.rowNotices = notices;
        this.batchRowCount = batchRowCount;
        for (Location path : paths) {
            if (path.isFile()) {
                addFile(path, notices);
            } else if (path.isDirectory()) {
                if (addDirectory(path, notices) == 0) {
                    throw new CommandException(path + ": the directory has no file with an ~id header");
                }
            } else {
                throw new CommandException(path + ": no such regular file or directory");
            }
        }
        options.columnNames().namesBySystemColumn().forEach((systemColumn, name) -> {
            if (!systemColumns.contains(systemColumn)) {
                throw new CommandException("No file has the column \"%s\" that --%s-column names"
                        .formatted(name, systemColumn.substring(1)));
            }
        });
    }

    /** Returns the number of files added. As in Neptune, a file may have any name. */
    private int addDirectory(Location directory, Consumer<String> notices) throws IOException {
        ResumableOutput export = new ResumableOutput(directory);
        if (export.isUnfinished()) {
            throw new CommandException(export.describeUnfinishedJob());
        }
        int fileCount = 0;
        List<Location> subdirectories = new ArrayList<>();
        Set<String> addedSeries = new HashSet<>();
        Map<Location, CommandException> failures = new LinkedHashMap<>();
        for (Location path : directory.listEntries()) {
            if (path.getName().startsWith(".")) {
                continue;
            }
            if (path.isFile()) {
                try {
                    addFile(path, notices);
                    addedSeries.add(getSeriesName(path));
                    fileCount++;
                } catch (CommandException failure) {
                    failures.put(path, failure);
                }
            } else if (path.isDirectory()) {
                subdirectories.add(path);
            } else if (path.isBrokenEntry()) {
                throw new CommandException(path + ": the target of the link does not exist");
            }
        }
        for (Map.Entry<Location, CommandException> failure : failures.entrySet()) {
            if (mayHoldRows(failure.getKey(), addedSeries)) {
                throw failure.getValue();
            }
            notices.accept("Skipping " + failure.getValue().getMessage());
        }
        for (Location subdirectory : subdirectories) {
            fileCount += addDirectory(subdirectory, notices);
        }
        return fileCount;
    }

    private boolean mayHoldRows(Location path, Set<String> addedSeries) throws IOException {
        String name = path.getName();
        // An empty text file can be a part without rows, but no compressor and no export writes an empty file.
        return (path.getSize() > 0 || COMPRESSED_FILE_NAME.matcher(name).matches() || CsvFile.isExportFile(path))
                && (CSV_FILE_NAME.matcher(name).matches()
                        || addedSeries.contains(getSeriesName(path))
                        || !(DOCUMENT_FILE_NAME.matcher(name).matches() || CsvFile.lacksHeaderLine(path, options)));
    }

    /** Returns what the names of numbered files, such as {@code part-00000} and {@code part-00001.gz}, have in common. */
    private static String getSeriesName(Location path) {
        return path.getName().replaceAll("\\d+|\\.(gz|bz2)$", "");
    }

    private void addFile(Location path, Consumer<String> notices) throws IOException {
        try (CsvFile file = new CsvFile(path, options)) {
            (file.getHeader().isEdgeFile() ? edgeFiles : vertexFiles).add(path);
            totalBytes += path.getSize();
            systemColumns.addAll(file.getHeader().getSystemColumns());
            if (file.getTitleLineCount() > 0) {
                notices.accept("%s: skipping %d lines above the header".formatted(path, file.getTitleLineCount()));
            }
            file.getHeader().getNotices().forEach(notice -> notices.accept(path + ": " + notice));
        }
    }

    /** A vertex row without a label waits for all rows with one, since it would create its vertex with the default label. */
    public BulkLoader.Summary loadFiles(BulkLoader loader) throws IOException, InterruptedException {
        List<Location> unlabeledFiles = new ArrayList<>();
        for (Location path : vertexFiles) {
            if (!submitRows(path, true, loader)) {
                unlabeledFiles.add(path);
                totalBytes += path.getSize();
            }
        }
        loader.awaitBatches();
        for (Location path : unlabeledFiles) {
            submitRows(path, false, loader);
        }
        loader.awaitBatches();
        for (Location path : edgeFiles) {
            submitRows(path, true, loader);
        }
        return loader.awaitBatches();
    }

    /** Submits the rows for which {@link CsvHeader#hasLabel} equals {@code hasLabel}, and returns whether it met no others. */
    private boolean submitRows(Location path, boolean hasLabel, BulkLoader loader)
            throws IOException, InterruptedException {
        try (CsvFile file = new CsvFile(path, options)) {
            boolean isComplete = true;
            for (List<CsvRow> rows = readBatch(file); !rows.isEmpty(); rows = readBatch(file)) {
                isComplete &= !rows.removeIf(row -> file.getHeader().hasLabel(row) != hasLabel);
                if (!rows.isEmpty()
                        && !loader.submit(new Batch(path, file.getHeader(), rows, getProgress(file), refusedIds))) {
                    break;
                }
            }
            if (hasLabel && file.getFirstAmbiguousLine() > 0) {
                rowNotices.accept(
                        "%s:%d: skipping this line and any like it as a repeated header; if it is an id, quote it and not the header"
                                .formatted(path, file.getFirstAmbiguousLine()));
            }
            finishedBytes += file.getPosition();
            return isComplete;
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
            characterCount += file.getHeader().countCharacters(row);
        }
        return rows;
    }

    private double getProgress(CsvFile file) {
        return Math.min(1, (double) (finishedBytes + file.getPosition()) / totalBytes);
    }
}
