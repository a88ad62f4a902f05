package io.stratagraph.raft.wal;

import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Copies the state and the entries of every group from existing logs to empty ones, a few megabytes per sync. */
final class LogCopier {
    private static final int MAX_FRAME_BYTES = 4 << 20;

    private final EventLoop loop;
    private final int maxSegmentBytes;
    private final Map<LogFiles, WriteAheadLog> openLogs = new LinkedHashMap<>();
    private final ArrayDeque<GroupLog> remainingGroups = new ArrayDeque<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    LogCopier(EventLoop loop, int maxSegmentBytes) {
        this.loop = loop;
        this.maxSegmentBytes = maxSegmentBytes;
    }

    /** Completes when all copies are durable. {@code targets} returns the log for a group id. */
    CompletableFuture<Void> copyGroups(List<LogFiles> sources, IntFunction<LogFiles> targets) {
        for (LogFiles files : sources) {
            WriteAheadLog source = new WriteAheadLog(files, maxSegmentBytes, () -> {}, result::completeExceptionally);
            openLogs.put(files, source);
            remainingGroups.addAll(source.getGroupLogs());
        }
        copyNextGroup(targets);
        return result.whenComplete((_, _) -> openLogs.values().forEach(WriteAheadLog::close));
    }

    private void copyNextGroup(IntFunction<LogFiles> targets) {
        GroupLog source = remainingGroups.poll();
        if (source == null) {
            result.complete(null);
            return;
        }
        GroupLog target = openLogs.computeIfAbsent(targets.apply(source.getGroupId()), this::openTarget)
                .getGroupLog(source.getGroupId());
        target.reset(source.describePrefix(source.getBaseIndex()));
        target.saveHardState(source.getHardState());
        copyEntries(source, target, () -> copyNextGroup(targets));
    }

    private void copyEntries(GroupLog source, GroupLog target, Runnable onDurable) {
        int remainingBytes = Math.min(MAX_FRAME_BYTES, maxSegmentBytes);
        while (remainingBytes > 0 && target.getLastIndex() < source.getLastIndex()) {
            for (LogEntry entry : source.getEntries(target.getLastIndex() + 1, source.getLastIndex(), remainingBytes)) {
                target.append(target.getLastIndex() + 1, entry);
                remainingBytes -= entry.getByteCount();
            }
        }
        target.runAfterSync(() -> {
            target.trimCache(target.getLastIndex(), 0);
            if (target.getLastIndex() < source.getLastIndex()) {
                copyEntries(source, target, onDurable);
            } else {
                onDurable.run();
            }
        });
    }

    private WriteAheadLog openTarget(LogFiles files) {
        Runnable syncTask = () -> {
            WriteAheadLog log = Objects.requireNonNull(openLogs.get(files));
            if (log.canStartSync()) {
                log.startSync();
            }
        };
        return new WriteAheadLog(files, maxSegmentBytes, () -> loop.execute(syncTask), result::completeExceptionally);
    }
}
