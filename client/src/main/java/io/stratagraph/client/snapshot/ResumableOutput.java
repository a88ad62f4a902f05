package io.stratagraph.client.snapshot;

import io.stratagraph.client.files.Location;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A directory into which a job writes files for each partition. Until the job ends, its state directory holds the
 * snapshot's session and the checksums of each finished partition, from which a later process can continue.
 */
public final class ResumableOutput {

    private static final String JOB_FILE = "job";
    private static final Codec<JobState> STATE_CODEC =
            Codecs.forType(JobState.class).withFormatVersion("job state", 1);

    /** The content of {@value #JOB_FILE}. {@code description} names the command and the options that determine its output. */
    public record JobState(String description, Session session) {}

    /** Writes all files of a job. */
    public interface Job<R> {
        R writeFiles(ClusterSnapshot snapshot, OutputDirectory output) throws IOException, InterruptedException;
    }

    private final Location directory;
    private final Location stateDirectory;

    public ResumableOutput(Location directory) {
        this.directory = directory;
        this.stateDirectory = directory.resolve(OutputDirectory.STATE_DIRECTORY);
    }

    public boolean isUnfinished() throws IOException {
        return stateDirectory.resolve(JOB_FILE).isFile();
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
            snapshot.setRetainsPins(resumes);
            return writeFiles(
                    resumes ? OutputDirectory.takeOver(directory) : createState(), snapshot, description, job);
        } catch (CommandException e) {
            if (!isUnfinished()) {
                throw e;
            }
            throw new CommandException(e.getMessage() + "\n" + describeUnfinishedJob(), e);
        }
    }

    private <R> R writeFiles(OutputDirectory output, ClusterSnapshot snapshot, String description, Job<R> job)
            throws IOException, InterruptedException {
        R result;
        try {
            // A write that fails may still have stored the job file.
            snapshot.setRetainsPins(true);
            output.writeFile(
                    OutputDirectory.STATE_DIRECTORY + "/" + JOB_FILE,
                    STATE_CODEC.toBytes(new JobState(description, snapshot.getSession())));
            result = job.writeFiles(snapshot, output);
        } catch (IOException | UncheckedIOException | CommandException e) {
            if (output.isRevoked()) {
                throw new CommandException(
                        "Another command has resumed this job, or directory=%s was deleted".formatted(directory), e);
            }
            throw e;
        }
        output.deleteState();
        snapshot.setRetainsPins(false);
        return result;
    }

    /** Another command may have used the directory while this one pinned its snapshot. */
    private OutputDirectory createState() throws IOException {
        OutputDirectory output = OutputDirectory.tryClaimEmpty(directory);
        if (output == null) {
            throw createNotEmptyError();
        }
        return output;
    }

    private CommandException createNotEmptyError() throws IOException {
        return new CommandException(
                isUnfinished()
                        ? describeUnfinishedJob()
                        : "directory=%s is not empty; name a new one".formatted(directory));
    }

    /** Creates the directory, readable only by its owner, or accepts an existing empty one. */
    private void createEmptyDirectory() throws IOException {
        directory.createDirectory();
        if (directory.isFile()) {
            throw new CommandException("directory=%s is a file".formatted(directory));
        }
        if (!directory.listEntries().isEmpty()) {
            throw createNotEmptyError();
        }
    }

    private Session readSession(String description) throws IOException {
        if (!isUnfinished()) {
            throw new CommandException("directory=%s has no unfinished job to resume".formatted(directory));
        }
        JobState state = STATE_CODEC.fromBytes(stateDirectory.resolve(JOB_FILE).readBytes());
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
