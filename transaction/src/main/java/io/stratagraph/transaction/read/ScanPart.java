package io.stratagraph.transaction.read;

import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.work.RequestContext;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One page of a scan, which has a call to itself. */
final class ScanPart extends ReadPart {
    private final CompletableFuture<ReadResult> read = new CompletableFuture<>();
    private final ReadRequest request;
    private final RequestContext context;
    private @Nullable ReadResult page;

    ScanPart(ReadRequest request, RequestContext context) {
        this.request = request;
        this.context = context;
    }

    ReadRequest getRequest() {
        return request;
    }

    @Override
    int getPartition() {
        return request.partition();
    }

    @Override
    long getTimestamp() {
        return request.readTimestamp();
    }

    @Override
    RequestContext getContext() {
        return context;
    }

    @Override
    int getCost() {
        return ReadCall.FULL_COST;
    }

    @Override
    CompletableFuture<ReadResult> getRead() {
        return read;
    }

    @Override
    boolean acceptResult(ReadResult result) {
        page = result;
        return true;
    }

    @Override
    void continueRead() {
        read.complete(Objects.requireNonNull(page));
    }
}
