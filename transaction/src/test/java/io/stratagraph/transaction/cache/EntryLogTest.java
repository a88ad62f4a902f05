package io.stratagraph.transaction.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryLogTest {
    private final ReadSections sections = new ReadSections();
    private final EntryLog log = new EntryLog(sections);

    @Test
    void reusesASegmentOnlyAfterTheSectionsThatCouldSeeIt() {
        ReadSections.Reader reader = sections.addReader();
        int location = log.allocate(EntryLog.ALIGNMENT);
        byte[] segment = log.peekSegment(location);
        segment[EntryLog.getOffset(location)] = 1;
        reader.beginSection();

        assertThat(replaceSegment()).isNotSameAs(segment);
        assertThat(segment[EntryLog.getOffset(location)]).isOne();
        reader.endSection();
        reader.beginSection();

        assertThat(replaceSegment()).isSameAs(segment);
        assertThat(segment[EntryLog.getOffset(location)]).isZero();
        assertThat(EntryLog.holdsLocation(segment, location)).isFalse();
    }

    private byte[] replaceSegment() {
        log.sealOldestSegment();
        log.removeOldestSegment();
        return log.peekSegment(log.allocate(EntryLog.ALIGNMENT));
    }
}
