package io.stratagraph.bench.check;

import static io.stratagraph.bench.check.PropertyModel.INITIAL_VALUE;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.Queries;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.bench.traffic.WriteLog;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Checks searches. Every result must have a visible value that matches. Unless the limit is reached, every vertex all
 * of whose visible values match must be a result.
 */
final class SearchChecker {
    private static final int VERTEX_BITS = 30;

    private final Dataset dataset;
    private final WriteLog writes;
    private final WriteOutcomes outcomes;
    private final PropertyModel properties;
    /** Every ip_number that a device ever had, as {@code ipNumber << VERTEX_BITS | device}, sorted. */
    private final long[] ipPostings;
    /** The {@code FLAG_CARD} writes under key 0. Their order is also that of {@code flagged_at}. */
    private final IntMultimap flagWrites;

    SearchChecker(WriteOutcomes outcomes, PropertyModel properties) {
        this.outcomes = outcomes;
        this.writes = outcomes.getWrites();
        this.dataset = writes.getDataset();
        this.properties = properties;
        LongArrayList postings = new LongArrayList();
        int firstDevice = dataset.getFirstVertex(VertexKind.DEVICE);
        for (int device = firstDevice; device < firstDevice + dataset.getCount(VertexKind.DEVICE); device++) {
            postings.add(dataset.getInitialIpNumber(device) << VERTEX_BITS | device);
        }
        outcomes.forEachPossibleWrite(
                Operation.LINK_DEVICE,
                write -> postings.add(writes.getIpNumber(write) << VERTEX_BITS | writes.getTarget(write)));
        this.ipPostings = postings.toLongArray();
        Arrays.parallelSort(ipPostings);
        this.flagWrites = new IntMultimap(
                1, sink -> outcomes.forEachPossibleWrite(Operation.FLAG_CARD, write -> sink.add(0, write)));
    }

    void checkEmail(int account, List<?> results, Visibility visibility) {
        int write = account - dataset.getVertexCount();
        boolean isValid = results.isEmpty()
                ? write >= 0 && !outcomes.isRequired(write, visibility)
                : results.equals(List.of(dataset.getId(account))) && (write < 0 || !outcomes.isRejected(write));
        if (!isValid) {
            throw Answers.createVertexError(dataset, account, "has the email, but the search returned " + results);
        }
    }

    void checkPhone(int account, List<?> results) {
        int firstAccount = account - account % Dataset.ACCOUNTS_PER_PHONE;
        if (!Answers.toDistinctVertices(dataset, results).equals(IntSet.of(firstAccount, firstAccount + 1))) {
            throw Answers.createVertexError(
                    dataset, firstAccount, "and the next account have the phone, but the search returned " + results);
        }
    }

    void checkIpRange(Request request, List<?> results, Visibility visibility) {
        long upperBound = Math.min(request.upperBound(), Dataset.IP_NUMBER_COUNT);
        IntStream candidates = IntStream.range(findIpPosting(request.lowerBound()), findIpPosting(upperBound))
                .map(position -> (int) (ipPostings[position] & ((1 << VERTEX_BITS) - 1)));
        checkRange(request, VertexKind.DEVICE, Queries.SEARCH_LIMIT, candidates, results, visibility);
    }

    void checkFlaggedAt(Request request, int limit, List<?> results, Visibility visibility) {
        int start = flagWrites.findFirst(0, write -> writes.getTimeMillis(write) >= request.lowerBound());
        int end = flagWrites.findFirst(
                0, write -> write >= visibility.writeHorizon() || writes.getTimeMillis(write) >= request.upperBound());
        IntStream candidates =
                IntStream.range(start, end).map(position -> writes.getTarget(flagWrites.getValue(position)));
        checkRange(request, VertexKind.CARD, limit, candidates, results, visibility);
    }

    private void checkRange(
            Request request, VertexKind kind, int limit, IntStream candidates, List<?> results, Visibility visibility) {
        IntSet returned = Answers.toDistinctVertices(dataset, results);
        Answers.requireWithin("result count", returned.size(), 0, limit);
        returned.forEach(vertex -> {
            if (dataset.getKind(vertex) != kind
                    || !properties.anyVisibleWriteMatches(vertex, visibility, createRangePredicate(request, vertex))) {
                throw Answers.createVertexError(dataset, vertex, "is returned, but its value does not match");
            }
        });
        if (returned.size() < limit) {
            candidates.filter(vertex -> !returned.contains(vertex)).forEach(vertex -> {
                IntPredicate isOutsideRange =
                        createRangePredicate(request, vertex).negate();
                if (!properties.anyVisibleWriteMatches(vertex, visibility, isOutsideRange)) {
                    throw Answers.createVertexError(dataset, vertex, "matches, but is missing");
                }
            });
        }
    }

    private IntPredicate createRangePredicate(Request request, int vertex) {
        return write -> {
            long value;
            if (request.operation() == Operation.IP_RANGE) {
                value = write == INITIAL_VALUE ? dataset.getInitialIpNumber(vertex) : writes.getIpNumber(write);
            } else {
                value = write == INITIAL_VALUE ? Dataset.INITIAL_FLAGGED_AT : writes.getTimeMillis(write);
            }
            return value >= request.lowerBound() && value < request.upperBound();
        };
    }

    /** Returns the position of the first posting of {@code ipNumber} or a higher one. Vertex 0 is never a device. */
    private int findIpPosting(long ipNumber) {
        return -Arrays.binarySearch(ipPostings, ipNumber << VERTEX_BITS) - 1;
    }
}
