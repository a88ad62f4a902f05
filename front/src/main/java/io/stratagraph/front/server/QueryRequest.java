package io.stratagraph.front.server;

import io.stratagraph.front.plan.build.Compilation;
import io.stratagraph.front.query.Query;
import io.stratagraph.runtime.EventLoop;

/**
 * An admitted request.
 *
 * @param loop the loop that runs the request, to which {@code cancellations} and {@code responder} are confined
 * @param cancellations cancelled when the client's connection closes
 */
record QueryRequest(
        Query query,
        Compilation compilation,
        RequestOptions options,
        long deadlineNanos,
        EventLoop loop,
        CancellationScope cancellations,
        Responder responder) {

    /** Returns this request for another lane to run. All lanes have the same clock. */
    QueryRequest moveToLoop(EventLoop newLoop, CancellationScope newCancellations) {
        return new QueryRequest(
                query,
                compilation,
                options,
                deadlineNanos,
                newLoop,
                newCancellations,
                new ForwardingResponder(responder, loop));
    }
}
