package io.stratagraph.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stratagraph.bench.data.GeneratedPayments.Payment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class DatasetTest {
    @Property(tries = 30, seed = "1")
    void permutationIsBijective(@ForAll @IntRange(min = 1, max = 5000) int size, @ForAll long seed) {
        Permutation permutation = new Permutation(size, new SeededHash(seed));
        assertThat(LongStream.range(0, size).map(permutation::apply).sorted().toArray())
                .isEqualTo(LongStream.range(0, size).toArray());
    }

    @Property(tries = 20, seed = "1")
    void hasExactlyTheRequestedEdgeCount(
            @ForAll @IntRange(min = 1000, max = 100_000) int edgeCount, @ForAll long seed) {
        Dataset dataset = new Dataset(new DatasetSpec(edgeCount, seed, IdFormat.INTEGER));
        int accountCount = dataset.getCount(VertexKind.ACCOUNT);
        long linkCount = IntStream.range(0, accountCount)
                .mapToLong(
                        account -> getIdentifiers(dataset, account).distinct().count())
                .sum();
        assertThat(linkCount + dataset.getPayments().getFirstSlot(accountCount)).isEqualTo(edgeCount);
    }

    @Test
    void generatesTheLargestGraphWithoutOverflow() {
        Dataset dataset = new Dataset(new DatasetSpec(DatasetSpec.MAX_EDGE_COUNT, 1, IdFormat.INTEGER));
        GeneratedPayments payments = dataset.getPayments();
        int accountCount = dataset.getCount(VertexKind.ACCOUNT);
        assertThat(dataset.getLinks().getLinkCount() + payments.getFirstSlot(accountCount))
                .isEqualTo(DatasetSpec.MAX_EDGE_COUNT)
                .isGreaterThan(15_000_000_000L);
        for (int account = accountCount - 1; account >= 0; account -= 100_003) {
            assertThat(getIdentifiers(dataset, account))
                    .allMatch(identifier -> identifier >= accountCount && identifier < dataset.getVertexCount());
            assertThat(payments.getFirstSlot(account + 1) - payments.getFirstSlot(account))
                    .isBetween(0L, 31L);
            assertThat(payments.getPaymentInSlot(payments.getFirstSlot(account & ~1))
                            .seller())
                    .isBetween(0, accountCount - 1);
        }
        assertThat(payments.getNewestPayments(0, 0, 100))
                .extracting(Payment::createdAtMillis)
                .doesNotHaveDuplicates();
    }

    @Test
    void paymentsAreTheSameFromBothEnds() {
        Dataset dataset = new Dataset(new DatasetSpec(200_000, 7, IdFormat.INTEGER));
        GeneratedPayments payments = dataset.getPayments();
        int accountCount = dataset.getCount(VertexKind.ACCOUNT);
        Map<Integer, List<Payment>> bySeller = LongStream.range(0, payments.getFirstSlot(accountCount))
                .mapToObj(payments::getPaymentInSlot)
                .sorted(Comparator.comparingLong(Payment::createdAtMillis).reversed())
                .collect(Collectors.groupingBy(Payment::seller));
        for (int rank = 0; rank < accountCount; rank++) {
            assertThat(payments.getNewestPayments(rank, 0, Integer.MAX_VALUE))
                    .isEqualTo(bySeller.getOrDefault(payments.getSellers().getVertex(rank), List.of()));
        }
    }

    @Test
    void standardSizeHasTheSpecifiedShape() {
        Dataset dataset = new Dataset(new DatasetSpec(200_000_000, 1, IdFormat.INTEGER));
        assertThat(200e6 / dataset.getVertexCount()).isCloseTo(7.5, withinPercentage(1));
        assertThat(dataset.getPayments().getSellers().getProbabilityBelow(1) * 139e6)
                .isGreaterThan(1e6);
        assertThat(IntStream.range(0, 1_000_000).filter(dataset::isFlagged).count())
                .isCloseTo(20_000, withinPercentage(3));
        int hub = dataset.getFirstVertex(VertexKind.DEVICE);
        long sampledHubDegree = IntStream.range(0, dataset.getCount(VertexKind.ACCOUNT) / 10)
                .filter(account -> dataset.getLinks().hasLink(account, hub))
                .count();
        assertThat(sampledHubDegree * 10).isCloseTo(3_000, withinPercentage(20));
    }

    @Test
    void ringMembersShareThreeIdentifiers() {
        Dataset dataset = new Dataset(new DatasetSpec(100_000, 1, IdFormat.INTEGER));
        for (int member = 2001; member < 2000 + dataset.getLinks().getRingSize(2000); member++) {
            assertThat(getIdentifiers(dataset, member)
                            .filter(identifier -> dataset.getLinks().hasLink(2000, identifier)))
                    .hasSizeGreaterThanOrEqualTo(3);
        }
    }

    @Property(tries = 100, seed = "1")
    void idsRoundTrip(@ForAll IdFormat format, @ForAll @IntRange(max = Integer.MAX_VALUE - 1) int vertex) {
        assertThat(format.toVertex(format.toId(vertex))).isEqualTo(vertex);
        assertThat(format.toVertex("other")).isEqualTo(-1);
    }

    private static IntStream getIdentifiers(Dataset dataset, int account) {
        int[] identifiers = new int[GeneratedLinks.MAX_LINKS_PER_ACCOUNT];
        return Arrays.stream(identifiers, 0, dataset.getLinks().getIdentifiers(account, identifiers));
    }
}
