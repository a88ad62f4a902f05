package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.transaction.GraphTransaction;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Everything that the clients of one run sent and received. */
public final class History {
    private final LongSupplier clock;
    private final List<Request> requests = new ArrayList<>();
    private final List<Attempt> attempts = new ArrayList<>();
    private final IdentityHashMap<GraphTransaction, Attempt> lastAttempts = new IdentityHashMap<>();
    private int successCount;

    /** @param clock gives the true time in nanoseconds */
    public History(LongSupplier clock) {
        this.clock = clock;
    }

    public Request startRequest(String name, @Nullable String idempotencyKey) {
        Request request = new Request(name, clock.getAsLong(), idempotencyKey);
        requests.add(request);
        return request;
    }

    public Attempt startAttempt(Request request, GraphTransaction transaction, long epoch) {
        Attempt attempt = new Attempt(
                attempts.size(),
                request,
                epoch,
                transaction.getTimestamp(),
                transaction.getSchema(),
                lastAttempts.get(transaction),
                transaction.getAssumedVertices(),
                transaction.isProvisional());
        lastAttempts.put(transaction, attempt);
        attempts.add(attempt);
        return attempt;
    }

    public void recordSuccess(Request request, int attemptNumber) {
        successCount++;
        request.finish(clock.getAsLong(), attempts.get(attemptNumber), null);
    }

    public void recordFailure(Request request, StratagraphException error) {
        request.finish(clock.getAsLong(), null, error);
    }

    public int getSuccessCount() {
        return successCount;
    }

    public List<Request> getRequests() {
        return requests;
    }

    List<Attempt> getAttemptsSince(long epoch) {
        return attempts.stream().filter(attempt -> attempt.getEpoch() >= epoch).toList();
    }
}
