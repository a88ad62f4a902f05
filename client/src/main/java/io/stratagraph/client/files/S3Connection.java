package io.stratagraph.client.files;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/**
 * The client that all locations below one URL share, opened by the first call. It is the asynchronous one, because the SDK's synchronous HTTP
 * clients have no write timeout.
 */
final class S3Connection {
    /** Above the highest parallelism of a job. */
    private static final int MAX_CONNECTION_COUNT = 512;

    private static final Duration IO_TIMEOUT = Duration.ofSeconds(30);

    /** The write timeout applies to each buffer of a body, so a slow link does not exceed it. */
    private static final int BUFFER_BYTES = 64 << 10;

    /** Every HTTP client of the SDK takes a response that is cut inside its headers for one with an empty body. */
    private static final class FramingCheck implements ExecutionInterceptor {
        @Override
        public SdkHttpResponse modifyHttpResponse(Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
            SdkHttpResponse response = context.httpResponse();
            if (response.isSuccessful()
                    && response.statusCode() != HttpStatusCode.NO_CONTENT
                    && !response.anyMatchingHeader(name ->
                            name.equalsIgnoreCase("Content-Length") || name.equalsIgnoreCase("Transfer-Encoding"))) {
                throw RetryableException.create("The response was cut inside its headers");
            }
            return response;
        }
    }

    private @Nullable S3AsyncClient client;

    /** Servers other than Amazon's lack host names for buckets, and often the newer checksums, so uploads carry {@code Content-MD5}. */
    synchronized S3AsyncClient getClient() {
        if (client == null) {
            boolean hasOwnEndpoint = Stream.of(
                            System.getenv("AWS_ENDPOINT_URL"),
                            System.getenv("AWS_ENDPOINT_URL_S3"),
                            System.getProperty("aws.endpointUrl"))
                    .anyMatch(endpoint -> endpoint != null);
            client = S3AsyncClient.builder()
                    .httpClientBuilder(NettyNioAsyncHttpClient.builder()
                            .maxConcurrency(MAX_CONNECTION_COUNT)
                            .readTimeout(IO_TIMEOUT)
                            .writeTimeout(IO_TIMEOUT))
                    .overrideConfiguration(options -> options.addExecutionInterceptor(new FramingCheck()))
                    .forcePathStyle(hasOwnEndpoint)
                    .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .build();
        }
        return client;
    }

    static AsyncRequestBody createBody(byte[] content) {
        return AsyncRequestBody.fromRemainingByteBuffersUnsafe(IntStream.iterate(
                        0, offset -> offset < content.length, offset -> offset + BUFFER_BYTES)
                .mapToObj(offset -> ByteBuffer.wrap(content, offset, Math.min(BUFFER_BYTES, content.length - offset))
                        .slice())
                .toArray(ByteBuffer[]::new));
    }
}
