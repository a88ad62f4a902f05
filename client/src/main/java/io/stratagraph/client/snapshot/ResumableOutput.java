package io.stratagraph.client.snapshot;

import io.stratagraph.model.CommandException;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import io.stratagraph.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.file.PathUtils;

/**
 * A directory into which a job writes files for each partition. Until the job ends, its subdirectory {@value #STATE_DIRECTORY}
 * holds the snapshot's session and the record count of each finished partition, from which a later process can continue.
 */
public final class ResumableOutput {
    private static final String STATE_DIRECTORY = "UNFINISHED";
    private static final String JOB_FILE = "job";
    private static final Codec<JobState> STATE_CODEC =
            Codecs.forType(JobState.class).withFormatVersion("job state", 1);

    /** The content of {@value #JOB_FILE}. {@code description} names the command and the options that determine its output. */
    public record JobState(String description, Session session) {}

    /** Writes all files of a job. */
    public interface Job<R> {
        R writeFiles(ClusterSnapshot snapshot, ResumableOutput output) throws IOException, InterruptedException;
    }

    private final Path directory;
    private final Path stateDirectory;

    public ResumableOutput(Path directory) {
        this.directory = directory;
        this.stateDirectory = directory.resolve(STATE_DIRECTORY);
    }

    public Path getDirectory() {
        return directory;
    }

    public boolean isUnfinished() {
        return Files.isRegularFile(stateDirectory.resolve(JOB_FILE));
    }

    /** Runs {@code job} at a new snapshot or, if {@code resumes}, at that of the unfinished job with the same {@code description}. */
    public <R> R runJob(ClusterSnapshot.Connection connection, String description, boolean resumes, Job<R> job)
            throws IOException, InterruptedException {
        if (!resumes) {
            createEmptyDirectory();
        }
        try (ClusterSnapshot snapshot = resumes
                ? new ClusterSnapshot(connection, readSession(description))
                : ClusterSnapshot.pinSnapshot(connection)) {
            Files.createDirectories(stateDirectory);
            DurableFiles.replaceFile(
                    stateDirectory.resolve(JOB_FILE),
                    STATE_CODEC.toBytes(new JobState(description, snapshot.getSession())));
            snapshot.setRetainsPins(true);
            R result = job.writeFiles(snapshot, this);
            snapshot.setRetainsPins(false);
            PathUtils.deleteDirectory(stateDirectory);
            DurableFiles.syncPath(directory);
            return result;
        } catch (CommandException e) {
            if (!isUnfinished()) {
                throw e;
            }
            throw new CommandException(e.getMessage() + "\n" + describeUnfinishedJob(), e);
        }
    }

    /**
     * Runs {@code writer} for each partition that is not finished, and returns the record count of all partitions.
     *
     * @param writer returns its record count once its files are durable
     */
    public long writePartitions(SnapshotSource snapshot, ElementKind kind, SnapshotSource.PartitionTask<Long> writer)
            throws IOException, InterruptedException {
        String kindName = kind.name().toLowerCase(Locale.ROOT);
        List<Long> recordCounts = snapshot.scanPartitions("Saving " + kindName, (partition, reader) -> {
            Path countFile = stateDirectory.resolve(kind.getFileStem(partition));
            if (Files.exists(countFile)) {
                return Long.valueOf(Files.readString(countFile));
            }
            Long recordCount = writer.processPartition(partition, reader);
            DurableFiles.syncPath(directory);
            DurableFiles.replaceFile(countFile, recordCount.toString().getBytes(StandardCharsets.UTF_8));
            return recordCount;
        });
        return recordCounts.stream().mapToLong(Long::longValue).sum();
    }

    /** Creates the directory, readable only by its owner, or accepts an existing empty one. */
    private void createEmptyDirectory() throws IOException {
        if (!Files.exists(directory)) {
            Files.createDirectories(directory);
            if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
                Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            }
        }
        if (!Files.isDirectory(directory)) {
            throw new CommandException("directory=%s is a file".formatted(directory));
        }
        if (!PathUtils.isEmptyDirectory(directory)) {
            throw new CommandException(
                    isUnfinished()
                            ? describeUnfinishedJob()
                            : "directory=%s is not empty; name a new one".formatted(directory));
        }
    }

    private Session readSession(String description) throws IOException {
        if (!isUnfinished()) {
            throw new CommandException("directory=%s has no unfinished job to resume".formatted(directory));
        }
        JobState state = STATE_CODEC.fromBytes(Files.readAllBytes(stateDirectory.resolve(JOB_FILE)));
        if (!state.description().equals(description)) {
            throw new CommandException(
                    "The unfinished job is `%s`, not `%s`".formatted(state.description(), description));
        }
        return state.session();
    }

    public String describeUnfinishedJob() {
        return "directory=%s is incomplete. Repeat the command that wrote it with --resume within %d minutes of its interruption, or delete the directory and start again."
                .formatted(directory, BackupMethods.PIN_IDLE_TIMEOUT.toMinutes());
    }
}
