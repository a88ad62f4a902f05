package io.stratagraph.client.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** An object of S3, or the prefix of those below it. The SDK takes the endpoint, the region and the credentials from its usual sources. */
public final class S3Location implements Location {
    private static final Pattern URL = Pattern.compile("(?is)s3://(?<bucket>[a-z0-9._-]+)(/(?<key>.*))?");

    private final S3Connection connection;
    final String bucket;

    /** Ends with a slash, or is empty, if this location can only be a directory. */
    final String key;

    private S3Location(S3Connection connection, String bucket, String key) {
        this.connection = connection;
        this.bucket = bucket;
        this.key = key;
    }

    /** Returns null unless {@code url} has the form {@code s3://BUCKET/PATH}. */
    public static @Nullable S3Location tryParse(String url) {
        Matcher parts = URL.matcher(url);
        return parts.matches()
                ? new S3Location(
                        new S3Connection(), parts.group("bucket"), parts.group("key") == null ? "" : parts.group("key"))
                : null;
    }

    /** Runs {@code request}, which the SDK has already retried if it fails. */
    <R> R call(Function<S3AsyncClient, CompletableFuture<R>> request) throws IOException {
        try {
            return request.apply(connection.getClient()).get();
        } catch (ExecutionException | SdkException e) {
            Throwable failure = e instanceof ExecutionException ? Objects.requireNonNull(e.getCause()) : e;
            throw new IOException(this + ": " + failure.getMessage(), failure);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(this + ": the request was interrupted", e);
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

    <R> @Nullable R callUnlessMissing(Function<S3AsyncClient, CompletableFuture<R>> request) throws IOException {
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
        return !listKeys(true).isEmpty();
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
        // Consoles store an empty object under the prefix itself.
        return listKeys(false).stream()
                .filter(entry -> !entry.equals(getPrefix()))
                .<Location>map(entry -> new S3Location(connection, bucket, entry))
                .sorted(Comparator.comparing(Location::getName))
                .toList();
    }

    /** A page before the last may be empty, and some servers repeat the common prefixes on each page. */
    private Set<String> listKeys(boolean stopsAtFirstKey) throws IOException {
        Set<String> keys = new HashSet<>();
        ListObjectsV2Request.Builder request = ListObjectsV2Request.builder()
                .bucket(bucket)
                .prefix(getPrefix())
                .delimiter("/")
                .maxKeys(stopsAtFirstKey ? 1 : null);
        while (true) {
            ListObjectsV2Response page = call(client -> client.listObjectsV2(request.build()));
            page.contents().stream().map(S3Object::key).forEach(keys::add);
            page.commonPrefixes().stream().map(CommonPrefix::prefix).forEach(keys::add);
            if (Boolean.FALSE.equals(page.isTruncated()) || (stopsAtFirstKey && !keys.isEmpty())) {
                return keys;
            }
            if (page.nextContinuationToken() == null) {
                throw new IOException(this + ": the server's listing is incomplete");
            }
            request.continuationToken(page.nextContinuationToken());
        }
    }

    /** A listing can show a prefix whose objects were all deleted. */
    @Override
    public boolean isBrokenEntry() throws IOException {
        return !key.equals(getPrefix()) && !exists();
    }

    @Override
    public InputStream openInput() throws IOException {
        return new S3Download(this, fetchMetadata());
    }

    /** One request reads a whole version of a file that is being replaced. */
    @Override
    public byte[] readBytes() throws IOException {
        ResponseBytes<GetObjectResponse> content = callUnlessMissing(client ->
                client.getObject(request -> request.bucket(bucket).key(key), AsyncResponseTransformer.toBytes()));
        if (content == null) {
            throw new NoSuchFileException(toString());
        }
        return content.asByteArrayUnsafe();
    }

    /** A prefix exists by its objects. */
    @Override
    public void createDirectory() {}

    @Override
    public void replaceFile(byte[] content) throws IOException {
        call(client -> client.putObject(
                request -> request.bucket(bucket).key(key).contentMD5(Md5Utils.md5AsBase64(content)),
                S3Connection.createBody(content)));
    }

    void deleteFile() throws IOException {
        call(client -> client.deleteObject(request -> request.bucket(bucket).key(key)));
    }

    @Override
    public DirectoryClaim claimDirectory(String marker) throws IOException {
        resolve(marker).replaceFile(new byte[0]);
        return new S3Claim(this, resolve(marker.substring(0, marker.lastIndexOf('/') + 1)), resolve(marker));
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + key;
    }
}
