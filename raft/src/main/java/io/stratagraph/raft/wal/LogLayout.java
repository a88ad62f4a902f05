package io.stratagraph.raft.wal;

import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.DiskFile;
import io.stratagraph.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead logs of a node, one per event loop. A group belongs to the log that holds its state, also after its
 * replica was removed, so the logs themselves store the assignment.
 *
 * <p>The assignment changes only while no log is open. All groups are copied to the logs of the next <em>generation</em>,
 * and an empty marker file then makes that generation current. A crash before the marker leaves the old logs in force.
 */
public final class LogLayout {
    private static final Logger LOG = LoggerFactory.getLogger(LogLayout.class);
    private static final String MARKER_PREFIX = "wal-generation-";

    private final Disk disk;
    private final int generation;

    /** Finds the current generation on {@code disk}. */
    public LogLayout(Disk disk) {
        this.disk = disk;
        this.generation = disk.listFiles().stream()
                .filter(name -> name.matches(MARKER_PREFIX + "\\d{1,9}"))
                .mapToInt(name -> Integer.parseInt(name.substring(MARKER_PREFIX.length())))
                .max()
                .orElse(0);
    }

    /** Returns the files from which a {@link WriteAheadLog} opens the log {@code logIndex}. */
    public Disk getLogFiles(int logIndex) {
        return new LogFiles(disk, generation, logIndex);
    }

    /**
     * Returns the log index of each stored group, by group id, or throws {@link LogDamagedException}. Adds the groups whose
     * last index is above 0 to {@code nonEmptyGroupIds}.
     */
    public SortedMap<Integer, Integer> readAssignment(Set<Integer> nonEmptyGroupIds) {
        SortedMap<Integer, Integer> assignment = new TreeMap<>();
        for (LogFiles files : listLogs()) {
            LogRecovery.readLastIndexes(files).forEach((groupId, lastIndex) -> {
                if (lastIndex > 0) {
                    nonEmptyGroupIds.add(groupId);
                }
                Integer otherIndex = assignment.put(groupId, files.logIndex());
                if (otherIndex != null) {
                    throw new LogDamagedException(
                            files.listFiles().getLast(),
                            "of log %d holds group %d, and so does log %d"
                                    .formatted(files.logIndex(), groupId, otherIndex));
                }
            });
        }
        return assignment;
    }

    /**
     * Moves each stored group to the log that {@code assignment} names for it. This object is outdated afterwards.
     *
     * @param assignment has the keys of {@link #readAssignment}
     */
    public CompletableFuture<Void> migrate(EventLoop loop, Map<Integer, Integer> assignment, int maxSegmentBytes) {
        LOG.info(
                "Copying the write-ahead logs to generation={}, with logIndexesByGroup={}", generation + 1, assignment);
        LogCopier copier = new LogCopier(loop, maxSegmentBytes);
        return deleteOtherGenerations()
                .thenCompose(_ -> copier.copyGroups(
                        listLogs(),
                        groupId -> new LogFiles(disk, generation + 1, Objects.requireNonNull(assignment.get(groupId)))))
                .thenCompose(_ -> syncMarker(generation + 1))
                .thenCompose(_ -> new LogLayout(disk).deleteOtherGenerations());
    }

    /** Deletes what an interrupted migration left. The future is complete at once if there is nothing. */
    public CompletableFuture<Void> deleteOtherGenerations() {
        List<String> names =
                disk.listFiles().stream().filter(this::isOfOtherGeneration).toList();
        if (names.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        // A killed process may have left the marker in the page cache only.
        return syncMarker(generation)
                .thenCompose(_ ->
                        CompletableFuture.allOf(names.stream().map(disk::delete).toArray(CompletableFuture<?>[]::new)));
    }

    private boolean isOfOtherGeneration(String name) {
        return name.startsWith(MARKER_PREFIX)
                ? !name.equals(MARKER_PREFIX + generation)
                : LogFiles.findOwner(disk, name)
                        .filter(files -> files.generation() != generation)
                        .isPresent();
    }

    private List<LogFiles> listLogs() {
        return disk.listFiles().stream()
                .flatMap(name -> LogFiles.findOwner(disk, name).stream())
                .filter(files -> files.generation() == generation)
                .distinct()
                .toList();
    }

    private CompletableFuture<Void> syncMarker(int markedGeneration) {
        DiskFile marker = disk.open(MARKER_PREFIX + markedGeneration);
        return marker.sync().thenRun(marker::close);
    }
}
