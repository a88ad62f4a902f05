package io.stratagraph.bench.check;

import static io.stratagraph.bench.traffic.Queries.HOURLY_PAYMENT_LIMIT;
import static io.stratagraph.bench.traffic.Queries.NEWEST_PAYMENT_LIMIT;

import io.stratagraph.bench.data.GeneratedPayments;
import io.stratagraph.bench.data.GeneratedPayments.Payment;
import io.stratagraph.bench.data.PropertyKeys;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.Queries;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.bench.traffic.WriteLog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the traversals over {@code paid} edges. */
final class PaymentChecker {
    /** Bounds the work for an account with very many payments in the window. */
    private static final int MAX_SCANNED_PAYMENTS = 2 * HOURLY_PAYMENT_LIMIT;

    private final WriteLog writes;
    private final WriteOutcomes outcomes;
    private final GeneratedPayments generated;
    private final IntMultimap writesByBuyer;
    private final IntMultimap writesBySeller;
    private final long expiredBeforeMillis;

    PaymentChecker(WriteOutcomes outcomes, long expiredBeforeMillis) {
        this.expiredBeforeMillis = expiredBeforeMillis;
        this.outcomes = outcomes;
        this.writes = outcomes.getWrites();
        this.generated = writes.getDataset().getPayments();
        int accountCount = writes.getDataset().getCount(VertexKind.ACCOUNT);
        this.writesByBuyer = new IntMultimap(
                accountCount,
                sink -> outcomes.forEachPossibleWrite(
                        Operation.ADD_PAYMENT, write -> sink.add(writes.getAccount(write), write)));
        this.writesBySeller = new IntMultimap(
                accountCount,
                sink -> outcomes.forEachPossibleWrite(
                        Operation.ADD_PAYMENT, write -> sink.add(writes.getTarget(write), write)));
    }

    int getWrittenEdgeCount() {
        return writesByBuyer.getSize();
    }

    /** The sum must lie between the smallest and the largest sum of a valid subset with the returned count. */
    void checkHourlyTotal(Request request, List<?> results, Visibility visibility) {
        Map<?, ?> total = Answers.toMap(Answers.getSingleResult(results));
        long count = Answers.toLong(total.get(Queries.COUNT_KEY));
        long sum = count == 0 && total.size() == 1 ? 0 : Answers.toLong(total.get(Queries.SUM_KEY));
        int start =
                writesByBuyer.findFirst(request.key(), write -> writes.getTimeMillis(write) >= request.lowerBound());
        int possibleCount = Math.max(0, writesByBuyer.getEndBelow(request.key(), visibility.writeHorizon()) - start);
        boolean isLimitReached = count == HOURLY_PAYMENT_LIMIT;
        Answers.requireWithin("count", count, 0, Math.min(possibleCount, HOURLY_PAYMENT_LIMIT));
        if (isLimitReached && possibleCount > MAX_SCANNED_PAYMENTS) {
            Answers.requireWithin(
                    "sum", sum, count * GeneratedPayments.MIN_AMOUNT, count * GeneratedPayments.MAX_AMOUNT);
            return;
        }
        long requiredSum = 0;
        LongArrayList optionalAmounts = new LongArrayList();
        for (int position = start; position < start + possibleCount; position++) {
            int write = writesByBuyer.getValue(position);
            if (!isLimitReached && outcomes.isRequired(write, visibility)) {
                requiredSum += writes.getAmount(write);
            } else {
                optionalAmounts.add(writes.getAmount(write));
            }
        }
        int requiredCount = possibleCount - optionalAmounts.size();
        Answers.requireWithin("count", count, requiredCount, possibleCount);
        optionalAmounts.unstableSort(null);
        long minSum = requiredSum;
        long maxSum = requiredSum;
        for (int index = 0; index < count - requiredCount; index++) {
            minSum += optionalAmounts.getLong(index);
            maxSum += optionalAmounts.getLong(optionalAmounts.size() - 1 - index);
        }
        Answers.requireWithin("sum", sum, minSum, maxSum);
    }

    /** Every result must be a payment, and no required payment may be newer than the last result. */
    void checkNewestPayments(Request request, List<?> results, Visibility visibility) {
        int sellerRank = request.key();
        Answers.requireWithin("result count", results.size(), 0, NEWEST_PAYMENT_LIMIT);
        int seller = generated.getSellers().getVertex(sellerRank);
        List<Payment> unmatched = parsePayments(seller, results);
        unmatched.forEach(payment ->
                Answers.requireWithin("amount", payment.amount(), request.minAmount(), GeneratedPayments.MAX_AMOUNT));
        long oldestMillis = results.size() < NEWEST_PAYMENT_LIMIT
                ? Long.MIN_VALUE
                : unmatched.getLast().createdAtMillis();
        // Two payments can be equal, so an optional one may claim a result only after every required one has.
        List<Payment> optional = new ArrayList<>();
        int start = writesBySeller.getStart(seller);
        for (int position = writesBySeller.getEndBelow(seller, visibility.writeHorizon()); position > start; ) {
            int write = writesBySeller.getValue(--position);
            Payment payment = new Payment(seller, writes.getAmount(write), writes.getTimeMillis(write));
            if (payment.createdAtMillis() < oldestMillis) {
                break;
            }
            if (payment.amount() < request.minAmount()) {
                continue;
            }
            if (outcomes.isRequired(write, visibility)) {
                matchRequiredPayment(payment, unmatched, oldestMillis);
            } else {
                optional.add(payment);
            }
        }
        for (Payment payment : generated.getNewestPayments(sellerRank, request.minAmount(), NEWEST_PAYMENT_LIMIT)) {
            if (payment.createdAtMillis() >= expiredBeforeMillis) {
                matchRequiredPayment(payment, unmatched, oldestMillis);
            }
        }
        optional.forEach(unmatched::remove);
        // Expiry removes payments in any order, so the result may have any that were generated, each once.
        Set.copyOf(unmatched).stream()
                .filter(payment ->
                        payment.createdAtMillis() < expiredBeforeMillis && generated.hasPayment(sellerRank, payment))
                .forEach(unmatched::remove);
        if (!unmatched.isEmpty()) {
            throw new WrongAnswerException(unmatched.getFirst() + " was never written, or is returned twice");
        }
    }

    private static void matchRequiredPayment(Payment payment, List<Payment> unmatched, long oldestMillis) {
        if (!unmatched.remove(payment) && payment.createdAtMillis() > oldestMillis) {
            throw new WrongAnswerException(payment + " is missing");
        }
    }

    private static List<Payment> parsePayments(int seller, List<?> results) {
        List<Payment> payments = new ArrayList<>(results.size());
        for (Object result : results) {
            Map<?, ?> values = Answers.toMap(result);
            long createdAtMillis = Answers.toLong(values.get(PropertyKeys.CREATED_AT));
            if (!payments.isEmpty() && createdAtMillis > payments.getLast().createdAtMillis()) {
                throw new WrongAnswerException("created_at=%d is out of order".formatted(createdAtMillis));
            }
            payments.add(new Payment(seller, Answers.toLong(values.get(PropertyKeys.AMOUNT)), createdAtMillis));
        }
        return payments;
    }
}
