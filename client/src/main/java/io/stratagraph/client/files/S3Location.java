package io.stratagraph.client.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/** An object of S3, or the prefix of those below it. The SDK takes the endpoint, the region and the credentials from its usual sources. */
public final class S3Location implements Location {
    private static final Pattern URL = Pattern.compile("(?is)s3://(?<bucket>[a-z0-9._-]+)(/(?<key>.*))?");

    /** Shared by all locations below one URL, and opened by the first call. */
    private static final class Connection {
        private @Nullable S3Client client;

        /** Servers other than Amazon's lack host names for buckets, and often the newer checksums and their chunked encoding. */
        synchronized S3Client getClient() {
            if (client == null) {
                boolean hasOwnEndpoint = Stream.of(
                                System.getenv("AWS_ENDPOINT_URL"),
                                System.getenv("AWS_ENDPOINT_URL_S3"),
                                System.getProperty("aws.endpointUrl"))
                        .anyMatch(endpoint -> endpoint != null);
                client = S3Client.builder()
                        .httpClientBuilder(UrlConnectionHttpClient.builder())
                        .forcePathStyle(hasOwnEndpoint)
                        .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
                        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                        .build();
            }
            return client;
        }
    }

    private final Connection connection;
    final String bucket;

    /** Ends with a slash, or is empty, if this location can only be a directory. */
    final String key;

    private S3Location(Connection connection, String bucket, String key) {
        this.connection = connection;
        this.bucket = bucket;
        this.key = key;
    }

    /** Returns null unless {@code url} has the form {@code s3://BUCKET/PATH}. */
    public static @Nullable S3Location tryParse(String url) {
        Matcher parts = URL.matcher(url);
        return parts.matches()
                ? new S3Location(
                        new Connection(), parts.group("bucket"), parts.group("key") == null ? "" : parts.group("key"))
                : null;
    }

    /** Runs {@code request}, which the SDK has already retried if it fails. */
    <R> R call(Function<S3Client, R> request) throws IOException {
        try {
            return request.apply(connection.getClient());
        } catch (SdkException e) {
            throw new IOException(this + ": " + e.getMessage(), e);
        }
    }

    private String getPrefix() {
        return key.isEmpty() || key.endsWith("/") ? key : key + "/";
    }

    @Override
    public S3Location resolve(String name) {
        return new S3Location(connection, bucket, getPrefix() + name);
    }

    @Override
    public String getName() {
        String prefix = getPrefix();
        return key.isEmpty()
                ? bucket
                : prefix.substring(prefix.lastIndexOf('/', prefix.length() - 2) + 1, prefix.length() - 1);
    }

    private @Nullable HeadObjectResponse findMetadata() throws IOException {
        return key.equals(getPrefix())
                ? null
                : callUnlessMissing(client ->
                        client.headObject(request -> request.bucket(bucket).key(key)));
    }

    private <R> @Nullable R callUnlessMissing(Function<S3Client, R> request) throws IOException {
        try {
            return call(request);
        } catch (IOException e) {
            if (e.getCause() instanceof AwsServiceException response
                    && response.statusCode() == HttpStatusCode.NOT_FOUND) {
                return null;
            }
            throw e;
        }
    }

    private HeadObjectResponse fetchMetadata() throws IOException {
        HeadObjectResponse metadata = findMetadata();
        if (metadata == null) {
            throw new NoSuchFileException(toString());
        }
        return metadata;
    }

    @Override
    public boolean isFile() throws IOException {
        return findMetadata() != null;
    }

    @Override
    public boolean isDirectory() throws IOException {
        ListObjectsV2Response page = call(client -> client.listObjectsV2(request ->
                request.bucket(bucket).prefix(getPrefix()).delimiter("/").maxKeys(1)));
        return !page.contents().isEmpty() || !page.commonPrefixes().isEmpty();
    }

    @Override
    public boolean exists() throws IOException {
        return isFile() || isDirectory();
    }

    @Override
    public long getSize() throws IOException {
        return fetchMetadata().contentLength();
    }

    @Override
    public List<Location> listEntries() throws IOException {
        List<String> keys = call(client -> {
            List<String> listed = new ArrayList<>();
            for (ListObjectsV2Response page : client.listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(getPrefix()).delimiter("/"))) {
                page.contents().stream().map(S3Object::key).forEach(listed::add);
                page.commonPrefixes().stream().map(CommonPrefix::prefix).forEach(listed::add);
            }
            return listed;
        });
        // Consoles store an empty object under the prefix itself.
        return keys.stream()
                .filter(entry -> !entry.equals(getPrefix()))
                .<Location>map(entry -> new S3Location(connection, bucket, entry))
                .sorted(Comparator.comparing(Location::getName))
                .toList();
    }

    @Override
    public InputStream openInput() throws IOException {
        return new S3Download(this, fetchMetadata());
    }

    /** One request reads a whole version of a file that is being replaced. */
    @Override
    public byte[] readBytes() throws IOException {
        byte[] content = callUnlessMissing(client -> client.getObjectAsBytes(
                        request -> request.bucket(bucket).key(key))
                .asByteArrayUnsafe());
        if (content == null) {
            throw new NoSuchFileException(toString());
        }
        return content;
    }

    /** A prefix exists by its objects. */
    @Override
    public void createDirectory() {}

    @Override
    public void replaceFile(byte[] content) throws IOException {
        call(client -> client.putObject(request -> request.bucket(bucket).key(key), RequestBody.fromBytes(content)));
    }

    void deleteFile() throws IOException {
        call(client -> client.deleteObject(request -> request.bucket(bucket).key(key)));
    }

    @Override
    public DirectoryClaim claimDirectory(String marker) throws IOException {
        resolve(marker).replaceFile(new byte[0]);
        return new S3Claim(this, resolve(marker));
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + key;
    }
}
