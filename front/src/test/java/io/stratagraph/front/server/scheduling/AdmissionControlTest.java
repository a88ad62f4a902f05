package io.stratagraph.front.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.server.request.RequestTable;
import io.stratagraph.front.server.scheduling.AdmissionControl.Priority;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random arrivals at one first-in, first-out bottleneck, after which each request spends a fixed time in the network. */
class AdmissionControlTest {
    private static final long MILLISECOND = 1_000_000;

    private AdmissionControl admission = new AdmissionControl();
    private final Random random = new Random(1);
    private final Queue<Long> arrivalTimes = new ArrayDeque<>();
    private final Queue<Long> completionTimes = new ArrayDeque<>();
    private final int[] refusalCounts = new int[Priority.values().length];
    private long nowNanos;
    private long completionCount;
    private long noiseNanos;
    private boolean reportsBusiestDelay;
    private LongPredicate reportsDelayAt = _ -> true;

    @BeforeEach
    void endColdPhase() {
        IntStream.range(0, AdmissionControl.COLD_REQUEST_COUNT).forEach(_ -> admission.recordAdmission());
    }

    private long getQueueDelayNanos() {
        return arrivalTimes.isEmpty() ? 0 : nowNanos - arrivalTimes.peek();
    }

    /** The rates are per millisecond. */
    private void runLoad(int durationMillis, int offeredRate, int serviceRate, int networkMillis) {
        for (int millis = 0; millis < durationMillis; millis++, nowNanos += MILLISECOND) {
            for (int count = random.nextInt(2 * offeredRate + 1); count > 0; count--) {
                int priority = random.nextInt(refusalCounts.length);
                if (admission.tryAdmit(
                        nowNanos, arrivalTimes.size() + completionTimes.size(), Priority.values()[priority])) {
                    admission.recordAdmission();
                    arrivalTimes.add(nowNanos);
                } else {
                    refusalCounts[priority]++;
                }
            }
            for (int count = 0; count < serviceRate && arrivalTimes.poll() != null; count++) {
                completionTimes.add(nowNanos + networkMillis * MILLISECOND);
            }
            for (; !completionTimes.isEmpty() && completionTimes.peek() <= nowNanos; completionCount++) {
                completionTimes.remove();
            }
            if (nowNanos % RequestTable.TICK_NANOS == 0) {
                admission.recordDelay(
                        nowNanos,
                        reportsDelayAt.test(nowNanos) ? getQueueDelayNanos() + noiseNanos : 0,
                        reportsBusiestDelay ? getQueueDelayNanos() : 0,
                        arrivalTimes.size() + completionTimes.size());
            }
        }
    }

    @Test
    void refusesNothingAtAHighRateWithLongRoundTrips() {
        runLoad(20_000, 25, 30, 100);

        assertThat(refusalCounts).containsOnly(0);
    }

    @Test
    void refusesNothingForAShortPauseOrABurst() {
        runLoad(1_000, 10, 30, 100);
        runLoad(60, 10, 0, 100);
        runLoad(1_000, 10, 30, 100);
        runLoad(10, 150, 30, 100);
        runLoad(1_000, 10, 30, 100);

        assertThat(refusalCounts).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({"7, 10", "21, 30"})
    void refusesNothingAfterAnElectionAtSeventyPercentOfThePeak(int offeredRate, int serviceRate) {
        for (int count = 0; count < 3; count++) {
            runLoad(10_000, offeredRate, serviceRate, 10);
            runLoad(700, offeredRate, 0, 10);
        }
        runLoad(3_000, offeredRate, serviceRate, 10);

        assertThat(refusalCounts).containsOnly(0);
    }

    /** One pause in each 4 s takes 6% of the time. */
    @Test
    void refusesNothingWhileProcessorTimeIsStolen() {
        runLoad(10_000, 16, 20, 10);
        for (int count = 0; count < 10; count++) {
            runLoad(240, 16, 0, 10);
            runLoad(3_760, 16, 20, 10);
        }

        assertThat(refusalCounts).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({"30, 1500", "12, 4500"})
    void endsTheAllowanceOfABacklogThatKeepsGrowing(int offeredRate, int durationMillis) {
        runLoad(10_000, 7, 10, 10);

        runLoad(durationMillis, offeredRate, 10, 10);

        assertThat(getQueueDelayNanos()).isLessThan(100 * MILLISECOND);
    }

    @Test
    void stopsRefusingAfterAnOverloadOnANodeThatAlwaysHasSomeDelay() {
        noiseNanos = 30 * MILLISECOND;
        runLoad(3_000, 3, 1, 100);
        runLoad(4_000, 3, 10, 100);
        Arrays.fill(refusalCounts, 0);

        runLoad(10_000, 3, 10, 100);

        assertThat(refusalCounts).containsOnly(0);
    }

    @Test
    void stopsRefusingAfterAPauseWhereRoundTripsAreLongAndWorkArrivesInBursts() {
        noiseNanos = 30 * MILLISECOND;
        reportsDelayAt = nanos -> nanos / RequestTable.TICK_NANOS % 2 == 0 || arrivalTimes.size() > 100;
        runLoad(10_000, 8, 11, 130);
        runLoad(300, 8, 0, 130);
        runLoad(4_000, 8, 11, 130);
        Arrays.fill(refusalCounts, 0);

        runLoad(10_000, 8, 11, 130);

        assertThat(refusalCounts).containsOnly(0);
    }

    @Test
    void refusesNothingForTheQueueOfASlowNodeAtTheUsualTraffic() {
        reportsBusiestDelay = true;
        reportsDelayAt = _ -> false;
        runLoad(10_000, 4, 8, 10);

        runLoad(500, 4, 1, 10);
        runLoad(10_000, 4, 4, 10);

        assertThat(refusalCounts).containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAdmittedRequestsFastOnALaneWithASmallShareOfStorage(boolean isOnlyOneNodeOverloaded) {
        reportsBusiestDelay = true;
        reportsDelayAt = _ -> !isOnlyOneNodeOverloaded;
        runLoad(10_000, 4, 8, 10);
        runLoad(3_000, 17, 8, 10);
        completionCount = 0;

        for (int step = 0; step < 100; step++) {
            runLoad(100, 17, 8, 10);
            assertThat(getQueueDelayNanos()).isLessThan(50 * MILLISECOND);
        }

        assertThat(completionCount).isGreaterThan(10_000 * 8 * 95 / 100);
    }

    @Test
    void servesItsUsualTrafficAgainAfterAnOverloadThatLeavesSomeDelay() {
        runLoad(10_000, 4, 8, 10);
        noiseNanos = 30 * MILLISECOND;
        runLoad(3_000, 17, 8, 10);
        runLoad(1_000, 4, 8, 20);
        Arrays.fill(refusalCounts, 0);

        runLoad(10_000, 4, 8, 20);

        assertThat(refusalCounts).containsOnly(0);
    }

    @Test
    void keepsItsLimitAfterAPauseOfTheOverloadedLane() {
        runLoad(3_000, 30, 10, 10);

        nowNanos += 2_000 * MILLISECOND;
        runLoad(1, 20_000, 10, 10);

        assertThat(arrivalTimes).hasSizeLessThan(2 * AdmissionControl.BACKLOG_COUNT);
    }

    @Test
    void boundsAQueueThatReportsNoDelay() {
        reportsDelayAt = _ -> false;

        runLoad(10_000, 15, 10, 10);

        assertThat(completionCount).isGreaterThan(95_000);
        assertThat(arrivalTimes).hasSizeLessThan(AdmissionControl.HIDDEN_QUEUE_COUNT * 5 / 4);
    }

    @Test
    void shortensAQueueWhoseDelayIsIntermittent() {
        reportsDelayAt = nanos -> nanos / RequestTable.TICK_NANOS % 4 != 0;
        runLoad(10_000, 15, 10, 10);
        assertThat(completionCount).isGreaterThan(95_000);
        assertThat(arrivalTimes).hasSizeLessThan(AdmissionControl.BACKLOG_COUNT * 5 / 4);
    }

    @Test
    void refusesNothingWhileAColdLaneCatchesUp() {
        admission = new AdmissionControl();

        runLoad(3_000, 3, 2, 10);
        runLoad(3_000, 3, 10, 10);

        assertThat(refusalCounts).containsOnly(0);
    }

    /** The lane loads classes at its first requests, and then shares its processors with the compilers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesNothingAtAStartAtPeakTrafficOnlyAfterAWarmUp(boolean hasWarmedUp) {
        admission = new AdmissionControl();
        if (hasWarmedUp) {
            admission.recordWarmUp();
        }

        runLoad(400, 9, 1, 10);
        runLoad(3_000, 9, 8, 10);
        runLoad(3_000, 9, 13, 10);

        assertThat(Arrays.stream(refusalCounts).allMatch(count -> count == 0)).isEqualTo(hasWarmedUp);
        assertThat(getQueueDelayNanos()).isLessThan(50 * MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"30, 10", "12, 10", "9, 4", "3, 2"})
    void boundsTheDelayOfAnOverloadRightAfterAWarmUp(int offeredRate, int serviceRate) {
        admission = new AdmissionControl();
        admission.recordWarmUp();

        for (int step = 0; step < 120; step++) {
            runLoad(100, offeredRate, serviceRate, 10);
            assertThat(getQueueDelayNanos()).isLessThan(3_000 * MILLISECOND);
        }

        assertThat(getQueueDelayNanos()).isLessThan(200 * MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"100000, " + AdmissionControl.COLD_BACKLOG_COUNT, "1000, 20000"})
    void boundsTheBacklogThatAColdLaneReadsInOneLongIteration(long nanosPerRequest, int expectedCount) {
        admission = new AdmissionControl();
        nowNanos = 60_000 * MILLISECOND;
        int admittedCount = 0;

        for (int index = 0; index < 20_000; index++, nowNanos += nanosPerRequest) {
            admittedCount += admission.tryAdmit(nowNanos, admittedCount, Priority.WRITE) ? 1 : 0;
        }

        assertThat(admittedCount).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "3, 1", "10, 1", "6, 2"})
    void boundsTheDelayOfAColdLaneThatCannotCatchUp(int offeredRate, int serviceRate) {
        admission = new AdmissionControl();
        long maxDelayNanos = 0;

        for (int step = 0; step < 70; step++) {
            runLoad(100, offeredRate, serviceRate, 10);
            maxDelayNanos = Math.max(maxDelayNanos, getQueueDelayNanos());
        }

        assertThat(maxDelayNanos).isLessThan(3_000 * MILLISECOND);
        assertThat(getQueueDelayNanos()).isLessThan(200 * MILLISECOND);
        assertThat(completionCount).isGreaterThan(7_000L * serviceRate * 85 / 100);
    }

    @ParameterizedTest
    @CsvSource({"15, 10, 2", "15, 10, 100", "100, 10, 20", "40, 25, 100", "3, 2, 10"})
    void completesNearThePeakUnderOverloadAndRecovers(int offeredRate, int serviceRate, int networkMillis) {
        runLoad(20_000, offeredRate, serviceRate, networkMillis);

        assertThat(completionCount).isGreaterThan(20_000L * serviceRate * 85 / 100);
        assertThat(getQueueDelayNanos()).isLessThan(100 * MILLISECOND);
        assertThat(refusalCounts).isSortedAccordingTo(Comparator.reverseOrder());

        runLoad(1_000, serviceRate / 2, serviceRate, networkMillis);
        Arrays.fill(refusalCounts, 0);
        runLoad(5_000, serviceRate / 2, serviceRate, networkMillis);
        assertThat(refusalCounts).containsOnly(0);
    }
}
