package io.stratagraph.front.server.request;

import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.RequestContext;

/** An admitted request. {@code state} and {@code responder} are confined to {@code loop}, which runs it. */
public record QueryRequest(
        Query query,
        Compilation compilation,
        RequestOptions options,
        EventLoop loop,
        ActiveRequest state,
        Responder responder) {
    public RequestContext context() {
        return state.getContext();
    }

    public long deadlineNanos() {
        return context().getDeadlineNanos();
    }
}
