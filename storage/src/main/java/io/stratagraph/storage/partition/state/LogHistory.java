package io.stratagraph.storage.partition.state;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.ArrayList;
import java.util.List;

/**
 * Where each Raft term begins in a partition's intent log. A partition that has lost the end of its log reuses those positions in a
 * later term, so the end that a leader has reported must not exceed the start of the next term. Empty before feature version 5.
 */
public final class LogHistory {
    private static final int MAX_TERM_COUNT = 256;
    private static final Codec<Stored> CODEC = Codecs.forType(Stored.class).withFormatVersion("log history", 1);

    record TermStart(long term, long position) {}

    record Stored(List<TermStart> termStarts, boolean hasReportedLoss) {}

    private final byte[] key;

    /** Both components ascend strictly. A term without intent records is replaced by the next. */
    private final List<TermStart> termStarts = new ArrayList<>();

    private boolean hasReportedLoss;
    private boolean isChanged;

    LogHistory(PartitionKeys keys, KeyValueReader store) {
        this.key = keys.getPrefix(Section.HISTORY);
        byte[] value = store.get(key);
        if (value != null) {
            Stored stored = CODEC.fromBytes(value);
            termStarts.addAll(stored.termStarts());
            hasReportedLoss = stored.hasReportedLoss();
        }
    }

    /** Returns the term of the last applied entry, or 0 if none is recorded. */
    public long getTerm() {
        return termStarts.isEmpty() ? 0 : termStarts.getLast().term();
    }

    /** Returns a position that no leader of {@code term} has passed in this history, whose log ends at {@code logEnd}. */
    public long findEndOfTerm(long term, long logEnd) {
        return termStarts.stream()
                .filter(start -> start.term() > term)
                .mapToLong(TermStart::position)
                .findFirst()
                .orElse(logEnd);
    }

    public boolean hasReportedLoss() {
        return hasReportedLoss;
    }

    /** Precedes each entry. */
    void recordTerm(long term, long logEnd) {
        if (term == getTerm()) {
            return;
        }
        if (!termStarts.isEmpty() && termStarts.getLast().position() == logEnd) {
            termStarts.removeLast();
        } else if (termStarts.size() == MAX_TERM_COUNT) {
            termStarts.removeFirst();
        }
        termStarts.add(new TermStart(term, logEnd));
        isChanged = true;
    }

    void setReportedLoss(boolean isReported) {
        isChanged |= isReported != hasReportedLoss;
        hasReportedLoss = isReported;
    }

    void writeChanges(WriteBatch batch) {
        if (isChanged) {
            isChanged = false;
            batch.put(key, CODEC.toBytes(new Stored(termStarts, hasReportedLoss)));
        }
    }
}
