package io.stratagraph.protocol.cluster;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.DiskFile;
import io.stratagraph.runtime.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** A small file of the data directory that holds one value and its CRC-32C, and is replaced atomically. */
final class RecordFile<T> {
    /** Far above any stored value. A larger file counts as damaged and is not read, since it could exhaust the heap. */
    private static final int MAX_FILE_BYTES = 4 << 20;

    private final NodeRuntime runtime;
    private final String name;
    private final Codec<T> codec;

    RecordFile(NodeRuntime runtime, String name, Codec<T> codec) {
        this.runtime = runtime;
        this.name = name;
        this.codec = codec;
    }

    /** Returns the value, if the file exists. A damaged file takes the node out of service. */
    Optional<T> readValue() {
        return readValue(() -> failNode(
                "file=%s is corrupt: its checksum is wrong. Empty the data directory; the node then rebuilds it. On a storage node, copy the directory elsewhere first: it may hold the last intact replica of a partition."
                        .formatted(name)));
    }

    /** Like the other overload, but a damaged file throws the result of {@code checksumError}. */
    Optional<T> readValue(Supplier<RuntimeException> checksumError) {
        if (!runtime.getDisk().listFiles().contains(name)) {
            return Optional.empty();
        }
        try (DiskFile file = runtime.getDisk().open(name)) {
            if (file.getSize() > MAX_FILE_BYTES) {
                throw checksumError.get();
            }
            byte[] content = new byte[Math.toIntExact(file.getSize())];
            file.read(0, content, 0, content.length);
            byte[] payload = Arrays.copyOf(content, Math.max(0, content.length - Integer.BYTES));
            if (!Arrays.equals(content, appendChecksum(payload))) {
                throw checksumError.get();
            }
            return Optional.of(codec.fromBytes(payload));
        }
    }

    /** Completes when {@code value} is durable. Writes must not overlap. */
    CompletableFuture<Void> writeValue(T value) {
        byte[] content = appendChecksum(codec.toBytes(value));
        String temporaryName = name + ".tmp";
        DiskFile file = runtime.getDisk().open(temporaryName);
        file.truncate(0);
        return file.writeAndSync(0, content, content.length)
                .whenComplete((_, _) -> file.close())
                .thenCompose(_ -> runtime.getDisk().rename(temporaryName, name));
    }

    /** Takes the node out of service because of the file's content, and returns the exception that ends its start. */
    IllegalStateException failNode(String message) {
        runtime.failNode(message, null);
        return new IllegalStateException(message);
    }

    private static byte[] appendChecksum(byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return ByteBuffer.allocate(payload.length + Integer.BYTES)
                .put(payload)
                .putInt((int) checksum.getValue())
                .array();
    }
}
