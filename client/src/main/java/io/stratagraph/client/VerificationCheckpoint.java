package io.stratagraph.client;

import com.fasterxml.jackson.core.JacksonException;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shards that an unfinished {@code index verify} has found exact, in a JSON file. Thread-safe. */
public final class VerificationCheckpoint {
    private static final int FORMAT_VERSION = 1;

    /** The result for {@code shard} as of {@code startMillis}. */
    public record Entry(ShardPlacement shard, long startMillis, VerificationReport report) {}

    private record Content(int formatVersion, String clusterId, List<Entry> entries) {}

    private final @Nullable Path file;
    private final Content content;

    /** Reads {@code file}, or creates it. Nothing is stored if it is null. */
    public VerificationCheckpoint(@Nullable Path file, String clusterId) throws IOException {
        this.file = file;
        this.content = file != null && Files.exists(file)
                ? readContent(file)
                : new Content(FORMAT_VERSION, clusterId, new ArrayList<>());
        if (!clusterId.equals(content.clusterId())) {
            throw new CommandException("checkpoint=%s belongs to clusterId=%s, not to clusterId=%s"
                    .formatted(file, content.clusterId(), clusterId));
        }
        writeFile();
    }

    /** Returns null if the shard has no entry, or has other partitions or replicas by now. */
    synchronized @Nullable Entry findEntry(ShardPlacement shard) {
        return content.entries().stream()
                .filter(entry -> entry.shard().equals(shard))
                .findAny()
                .orElse(null);
    }

    /** Ignores a shard with a replica that is not exact, so that a resumed run verifies it again. */
    public synchronized void addEntry(Entry entry) throws IOException {
        if (entry.report().clean() && entry.report().rebuilding().isEmpty()) {
            content.entries().add(entry);
            writeFile();
        }
    }

    void deleteFile() throws IOException {
        if (file != null) {
            Files.deleteIfExists(file);
        }
    }

    private void writeFile() throws IOException {
        if (file != null) {
            DurableFiles.replaceFile(file, Json.toBytes(content));
        }
    }

    private static Content readContent(Path file) throws IOException {
        String message = "checkpoint=%s is not a checkpoint of formatVersion=%d; name a new file"
                .formatted(file, FORMAT_VERSION);
        try {
            if (Json.readFormatVersion(Files.readAllBytes(file)) != FORMAT_VERSION) {
                throw new CommandException(message);
            }
            return Json.MAPPER.readValue(file.toFile(), Content.class);
        } catch (JacksonException e) {
            throw new CommandException(message, e);
        }
    }
}
