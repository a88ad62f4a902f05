package io.stratagraph.bench.data;

import java.util.ArrayList;
import java.util.List;

/**
 * The generated {@code paid} edges, computable from either end without an index.
 *
 * <p>Payments are numbered by seller rank and then by time: each seller owns a range of numbers whose length follows
 * Zipf 0.9. Buyers own consecutive ranges of slots, 15 on average, and a permutation maps slots to payment numbers.
 * All payments date from November 2023 to January 2024, so no recent time window contains one.
 */
public final class GeneratedPayments {
    public static final int MIN_AMOUNT = 100;
    public static final int MAX_AMOUNT = 99_999;
    static final long FIRST_MILLIS = 1_700_000_000_000L;
    static final long SPAN_MILLIS = 1L << 32;

    /** One {@code paid} edge, without its buyer. */
    public record Payment(int seller, long amount, long createdAtMillis) {}

    private final long pairCount;
    private final long paymentCount;
    private final ZipfDistribution sellers;
    private final Permutation slotPermutation;
    private final SeededHash amountHash;
    private final SeededHash timeHash;
    private final SeededHash degreeHash;

    GeneratedPayments(int accountCount, long paymentCount, SeededHash hash) {
        this.pairCount = accountCount / 2;
        this.paymentCount = paymentCount;
        this.sellers = new ZipfDistribution(0, accountCount, hash.derive("sellers"));
        this.slotPermutation = new Permutation(paymentCount, hash.derive("slots"));
        this.amountHash = hash.derive("amount");
        this.timeHash = hash.derive("time");
        this.degreeHash = hash.derive("degree");
    }

    public ZipfDistribution getSellers() {
        return sellers;
    }

    /** Returns the first slot of {@code buyer}; its slots end at the first slot of {@code buyer + 1}. */
    public long getFirstSlot(int buyer) {
        long pair = buyer / 2;
        long pairStart = pair * paymentCount / pairCount;
        long pairEnd = (pair + 1) * paymentCount / pairCount;
        return buyer % 2 == 0 ? pairStart : pairStart + degreeHash.getLong(pair, pairEnd - pairStart + 1);
    }

    public Payment getPaymentInSlot(long slot) {
        long number = slotPermutation.apply(slot);
        int rank = sellers.getRank((number + 0.5) / paymentCount);
        long first = getFirstNumber(rank);
        // The estimated rank is off by one only where rounding meets a range boundary.
        while (number < first) {
            first = getFirstNumber(--rank);
        }
        long end = getFirstNumber(rank + 1);
        while (number >= end) {
            first = end;
            end = getFirstNumber(++rank + 1);
        }
        return createPayment(rank, number, first, end);
    }

    /** Returns at most {@code limit} payments of at least {@code minAmount} to the seller of {@code rank}, newest first. */
    public List<Payment> getNewestPayments(int rank, long minAmount, int limit) {
        long first = getFirstNumber(rank);
        long end = getFirstNumber(rank + 1);
        List<Payment> payments = new ArrayList<>();
        for (long number = end - 1; number >= first && payments.size() < limit; number--) {
            Payment payment = createPayment(rank, number, first, end);
            if (payment.amount() >= minAmount) {
                payments.add(payment);
            }
        }
        return payments;
    }

    /** Returns whether {@code payment} is one of those to the seller of {@code rank}. */
    public boolean hasPayment(int rank, Payment payment) {
        long first = getFirstNumber(rank);
        long end = getFirstNumber(rank + 1);
        if (first == end || payment.createdAtMillis() < FIRST_MILLIS) {
            return false;
        }
        long number = first + (payment.createdAtMillis() - FIRST_MILLIS) / (SPAN_MILLIS / (end - first));
        return number < end && createPayment(rank, number, first, end).equals(payment);
    }

    /** Maps element {@code index} of {@code hash} to an amount. */
    public static long drawAmount(SeededHash hash, long index) {
        return MIN_AMOUNT + hash.getLong(index, MAX_AMOUNT - MIN_AMOUNT + 1);
    }

    private long getFirstNumber(int rank) {
        return Math.round(sellers.getProbabilityBelow(rank) * paymentCount);
    }

    private Payment createPayment(int rank, long number, long first, long end) {
        long intervalMillis = SPAN_MILLIS / (end - first);
        long createdAtMillis =
                FIRST_MILLIS + (number - first) * intervalMillis + timeHash.getLong(number, intervalMillis);
        return new Payment(sellers.getVertex(rank), drawAmount(amountHash, number), createdAtMillis);
    }
}
