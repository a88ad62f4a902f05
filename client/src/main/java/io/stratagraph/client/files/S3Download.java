package io.stratagraph.client.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** Reads one version of an object in whole ranges, which the SDK can retry. One long response would time out while its reader waits. */
final class S3Download extends InputStream {
    /** Many readers take only a header. */
    private static final int FIRST_RANGE_BYTES = 256 << 10;

    private static final int MAX_RANGE_BYTES = 8 << 20;

    private final S3Location file;
    private final HeadObjectResponse metadata;
    private ByteArrayInputStream range = new ByteArrayInputStream(new byte[0]);
    private long fetchedBytes;

    S3Download(S3Location file, HeadObjectResponse metadata) {
        this.file = file;
        this.metadata = metadata;
    }

    @Override
    public int read() throws IOException {
        return getRange().read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        return length == 0 ? 0 : getRange().read(buffer, offset, length);
    }

    /** Decompressors take 0 for the end of their last concatenated stream. */
    @Override
    public int available() throws IOException {
        return getRange().available();
    }

    private ByteArrayInputStream getRange() throws IOException {
        if (range.available() == 0 && fetchedBytes < metadata.contentLength()) {
            long end = Math.min(
                    metadata.contentLength(),
                    fetchedBytes + Math.clamp(3 * fetchedBytes, FIRST_RANGE_BYTES, MAX_RANGE_BYTES));
            byte[] bytes = file.call(client -> client.getObject(
                            request -> request.bucket(file.bucket)
                                    .key(file.key)
                                    .ifMatch(metadata.eTag())
                                    .range("bytes=%d-%d".formatted(fetchedBytes, end - 1)),
                            AsyncResponseTransformer.toBytes()))
                    .asByteArrayUnsafe();
            if (bytes.length != end - fetchedBytes) {
                throw new IOException("%s: the server returned byteCount=%d for the range from %d to %d"
                        .formatted(file, bytes.length, fetchedBytes, end));
            }
            range = new ByteArrayInputStream(bytes);
            fetchedBytes = end;
        }
        return range;
    }
}
