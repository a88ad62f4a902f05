package io.stratagraph.client.archive;

import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.FeedStart;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.protocol.feed.ClockSetback;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Segment}s that continue a backup. Each is named by its range, so several followers can append at once without a lock, and
 * ranges may overlap. The file {@value #HEAD_NAME} has a cursor that they have reached, which reveals missing last segments.
 */
public final class ChangeArchive {
    private static final String HEAD_NAME = BackupDirectory.CHANGES_HEAD_NAME;
    private static final String SEGMENTS_NAME = "changes";
    private static final Pattern SEGMENT_NAME = Pattern.compile("([0-7][0-9a-f]{47})-([0-7][0-9a-f]{47})\\.gz");

    /** Hides the latency of S3, where a day has over 20,000 segments. */
    private static final int CONCURRENT_READ_COUNT = 4;

    /** The graph at {@code cursor}, which is also that at {@code epochMillis}. */
    public record Position(FeedCursor cursor, long epochMillis) {
        Position advanceBy(Segment segment) {
            return new Position(segment.end(), Math.max(epochMillis, segment.completeMillis()));
        }

        boolean precedesVersion(Version version) {
            return cursor.version().compareTo(version) < 0;
        }
    }

    private record Range(FeedCursor start, FeedCursor end) {
        String getFileName() {
            return "%s/%s-%s.gz".formatted(SEGMENTS_NAME, start, end);
        }
    }

    /** Segments that each start at or before the end of the previous one. {@code gap} is null unless later ones exist or did. */
    private record Chain(List<Range> ranges, @Nullable CommandException gap) {}

    private final BackupDirectory backup;
    private final String backupDigest;
    private final Position start;

    private ChangeArchive(BackupDirectory backup, FeedStart feedStart) throws IOException {
        this.backup = backup;
        this.backupDigest = backup.getDigest();
        this.start = new Position(FeedCursor.parse(feedStart.cursor()), feedStart.epochMillis());
    }

    /** Returns null if {@code backup} was taken without the change feed. */
    public static @Nullable ChangeArchive tryOpen(BackupDirectory backup) throws IOException {
        FeedStart feedStart = backup.findFeedStart();
        return feedStart == null ? null : new ChangeArchive(backup, feedStart);
    }

    public static ChangeArchive open(BackupDirectory backup) throws IOException {
        ChangeArchive archive = tryOpen(backup);
        if (archive == null) {
            throw new CommandException(
                    "The backup in directory=%s holds only its snapshot, because the change feed was off. Add `change_feed: {retention: 24h}` to the schema, and create a new backup"
                            .formatted(backup.getLocation()));
        }
        return archive;
    }

    String getBackupDigest() {
        return backupDigest;
    }

    public Position getStart() {
        return start;
    }

    /** Throws if a segment is missing, and reads only the last one. */
    public Position findEnd() throws IOException {
        Segment last = readLastSegment();
        return last == null ? start : start.advanceBy(last);
    }

    /** Returns null if there is no segment, and throws if one is missing. */
    @Nullable
    Segment readLastSegment() throws IOException {
        Chain chain = findChain();
        if (chain.gap() != null) {
            throw chain.gap();
        }
        return chain.ranges().isEmpty() ? null : readSegment(chain.ranges().getLast());
    }

    /** Returns the setbacks of the latest intact segment, also after a gap. Damage after a restore's point does not fail it. */
    List<ClockSetback> findSetbacks() throws IOException {
        List<Range> ranges = listRanges().stream()
                .sorted(Comparator.comparing(range -> range.end().version()))
                .toList();
        for (Range range : ranges.reversed()) {
            try {
                return readSegment(range).setbacks();
            } catch (CommandException _) {
                // The previous segment has all setbacks but those of this one.
            }
        }
        return List.of();
    }

    /** Returns whether the snapshot or a segment has a cursor of the recovery epoch {@code epoch}, which no other cluster has. */
    boolean hasEpoch(long epoch) throws IOException {
        return start.cursor().epoch() == epoch
                || listRanges().stream().anyMatch(range -> range.end().epoch() == epoch);
    }

    /** Checks every segment that a restore can need, and returns the end. */
    public Position verify() throws IOException {
        try (Stream<Segment> segments = streamSegments()) {
            return segments.gather(Gatherers.fold(() -> start, (_, segment) -> start.advanceBy(segment)))
                    .findFirst()
                    .orElseThrow();
        }
    }

    /** The stream reads ahead, but throws only when it reaches a segment that is missing or damaged. */
    Stream<Segment> streamSegments() throws IOException {
        Chain chain = findChain();
        return Stream.concat(
                        chain.ranges().stream()
                                .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, this::prefetchSegment)),
                        Stream.ofNullable(chain.gap()).map(ChangeArchive::deferFailure))
                .map(Supplier::get);
    }

    private Supplier<Segment> prefetchSegment(Range range) {
        try {
            Segment segment = Uncheck.get(() -> readSegment(range));
            return () -> segment;
        } catch (CommandException | UncheckedIOException e) {
            return deferFailure(e);
        }
    }

    private static Supplier<Segment> deferFailure(RuntimeException failure) {
        return () -> {
            throw failure;
        };
    }

    /** Precedes the first append, so that segments never exist without the head. */
    void createHead() throws IOException {
        backup.checkUnchanged();
        if (!backup.getLocation().resolve(HEAD_NAME).isFile()) {
            backup.getLocation().resolve(SEGMENTS_NAME).createDirectory();
            writeHead(start.cursor());
        }
    }

    /**
     * Throws if the directory holds another backup. A segment that passes the test and is written late ends before the snapshot of the
     * cluster's next backup, whose chain therefore omits it.
     */
    void appendSegment(Segment segment) throws IOException {
        byte[] content = segment.toBytes();
        Location file = backup.getLocation().resolve(new Range(segment.start(), segment.end()).getFileName());
        backup.checkUnchanged();
        file.replaceFile(content);
        Checksums.checkWrittenContent(file, content);
        writeHead(segment.end());
    }

    private void writeHead(FeedCursor cursor) throws IOException {
        backup.getLocation().resolve(HEAD_NAME).replaceFile(cursor.toString().getBytes(StandardCharsets.US_ASCII));
    }

    private Chain findChain() throws IOException {
        // The head is read first, so that a running follower causes no gap.
        FeedCursor head = findHead();
        List<Range> ranges = listRanges();
        if (head == null && !ranges.isEmpty() && findHead() == null) {
            throw backup.createDamageError(HEAD_NAME + " is missing");
        }
        List<Range> chain = new ArrayList<>();
        Position end = start;
        for (Range range : ranges) {
            if (end.precedesVersion(range.start().version())) {
                return new Chain(chain, createGapError(end, range.getFileName()));
            }
            if (end.precedesVersion(range.end().version())) {
                chain.add(range);
                end = new Position(range.end(), 0);
            }
        }
        return new Chain(
                chain, head != null && end.precedesVersion(head.version()) ? createGapError(end, HEAD_NAME) : null);
    }

    private CommandException createGapError(Position end, String laterFileName) {
        return backup.createDamageError(
                "%s/%s-*.gz is missing, which %s requires".formatted(SEGMENTS_NAME, end.cursor(), laterFileName));
    }

    private List<Range> listRanges() throws IOException {
        Location directory = backup.getLocation().resolve(SEGMENTS_NAME);
        List<Location> files = directory.isDirectory() ? directory.listEntries() : List.of();
        return files.stream()
                .map(file -> SEGMENT_NAME.matcher(file.getName()))
                .filter(Matcher::matches)
                .map(name -> new Range(FeedCursor.parse(name.group(1)), FeedCursor.parse(name.group(2))))
                .sorted(Comparator.comparing(range -> range.start().version()))
                .toList();
    }

    private @Nullable FeedCursor findHead() throws IOException {
        Location file = backup.getLocation().resolve(HEAD_NAME);
        try {
            return FeedCursor.parse(new String(file.readBytes(), StandardCharsets.US_ASCII));
        } catch (NoSuchFileException _) {
            return null;
        } catch (StratagraphException e) {
            throw backup.createDamageError(HEAD_NAME + " cannot be read: " + e.getDetail());
        }
    }

    private Segment readSegment(Range range) throws IOException {
        byte[] file = backup.getLocation().resolve(range.getFileName()).readBytes();
        Segment segment;
        try {
            segment = Segment.fromBytes(file);
        } catch (IOException | MalformedDataException e) {
            throw backup.createDamageError(range.getFileName() + " cannot be read: " + e.getMessage());
        }
        if (!segment.backupDigest().equals(backupDigest) || !range.equals(new Range(segment.start(), segment.end()))) {
            throw backup.createDamageError(range.getFileName()
                    + " has the content of another file, or belongs to a backup with another SHA256SUMS");
        }
        return segment;
    }
}
