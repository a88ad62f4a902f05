package io.stratagraph.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    @Property(tries = 100, seed = "1")
    void findsTheFirstWriteAfterAnyTime(
            @ForAll @IntRange(min = 1, max = 3_000_000) int rate, @ForAll @IntRange(max = 499) int operationIndex) {
        Schedule schedule = new Schedule(1, 40, 1_000_000, rate, 500, 1);
        for (long offset = -1; offset <= 1; offset++) {
            long micros = schedule.getSendMicros(operationIndex) + offset;
            long sentCount = IntStream.range(40, schedule.getEndWrite())
                    .filter(write -> schedule.getWriteMicros(write) <= micros)
                    .count();
            assertThat(schedule.getFirstWriteAfter(micros)).isEqualTo(40 + sentCount);
        }
    }

    @Property(tries = 20, seed = "1")
    void everyWriteHasOneGenerator(@ForAll @IntRange(min = 1, max = 70) int generatorCount) {
        Schedule schedule = new Schedule(1, 7, 0, 100, 5900, generatorCount);
        List<Integer> writes = new ArrayList<>();
        IntStream.range(0, generatorCount).forEach(index -> schedule.forEachWrite(index, writes::add));
        assertThat(writes.stream().sorted().toList())
                .isEqualTo(IntStream.range(7, 1507).boxed().toList());
    }

    @Property(tries = 100, seed = "1")
    void hasTheRequestedShareOfWrites(@ForAll @IntRange(min = 1, max = 100) int writePercent) {
        Schedule schedule = new Schedule(1, 7, 0, 1000, 500, 1, 0, writePercent);
        long[] writeMicros = IntStream.range(0, 500)
                .filter(schedule::isWrite)
                .mapToLong(schedule::getSendMicros)
                .toArray();

        assertThat(writeMicros)
                .hasSize(5 * writePercent)
                .containsExactly(IntStream.range(7, schedule.getEndWrite())
                        .mapToLong(schedule::getWriteMicros)
                        .toArray());
    }

    @Test
    void trafficHasTheSpecifiedMix() {
        Dataset dataset = new Dataset(new DatasetSpec(10_000, 1, IdFormat.INTEGER));
        RequestSampler sampler =
                new RequestSampler(new WriteLog(dataset, List.of(new Schedule(1, 0, 0, 1000, 590_000, 1))));
        Map<Operation, Long> counts = LongStream.range(0, 590_000)
                .mapToObj(sampler::getRequest)
                .collect(Collectors.groupingBy(Request::operation, Collectors.counting()));
        long[] expectedCounts = {
            75_000, 37_500, 15_000, 22_500, 100_000, 200_000, 40_000, 40_000, 20_000, 16_000, 8_000, 12_000, 4_000
        };
        for (int index = 0; index < expectedCounts.length; index++) {
            assertThat(counts.get(Operation.values()[index])).isCloseTo(expectedCounts[index], withinPercentage(5));
        }
    }
}
