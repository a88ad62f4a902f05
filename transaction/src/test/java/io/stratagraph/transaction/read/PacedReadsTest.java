package io.stratagraph.transaction.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedReadsTest {
    @Test
    void spacesPartsUntilTheirRequestIsCancelled() {
        Simulation simulation = new Simulation(1);
        List<ReadPart> sentParts = new ArrayList<>();
        PacedReads reads = new PacedReads(simulation.addNode("front").start().getLoop(), sentParts::add);
        RequestContext request = new RequestContext(new MemoryPool(1), WorkClass.BACKGROUND, Long.MAX_VALUE);
        Duration interval = Duration.ofNanos(PacedReads.FULL_PART_INTERVAL_NANOS);
        for (int count = 0; count < 100; count++) {
            reads.addPart(new ScanPart(null, request));
        }

        ScanPart lastPart = new ScanPart(null, request);
        reads.addPart(lastPart);

        simulation.runFor(interval.multipliedBy(20));
        assertThat(sentParts).hasSizeBetween(20, 25);

        request.cancel(StratagraphException.retryable("test"));
        simulation.runFor(interval.multipliedBy(2));
        assertThat(lastPart.getRead()).isCompletedExceptionally();
    }
}
