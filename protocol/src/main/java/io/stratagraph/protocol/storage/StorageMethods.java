package io.stratagraph.protocol.storage;

import io.stratagraph.runtime.RpcMethod;

/** The graph reads that storage nodes serve. */
public final class StorageMethods {
    /** Served by the partition's leader, once no write to the same keys is pending at or below the read timestamp. */
    public static final RpcMethod<ReadRequest, ReadResult> READ =
            RpcMethod.of(40, "storage.read", ReadRequest.class, ReadResult.class);

    private StorageMethods() {}
}
