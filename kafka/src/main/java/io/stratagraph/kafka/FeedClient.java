package io.stratagraph.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls {@code GET /changes}, and moves to the next server after a failure that may pass. */
final class FeedClient {
    /** Request Timeout and Too Many Requests. */
    private static final Set<Integer> RETRYABLE_PROXY_STATUSES = Set.of(408, 429);

    private static final Logger LOG = LoggerFactory.getLogger(FeedClient.class);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    /** Longer than a server retries a partition without a leader. */
    private static final long RESPONSE_TIMEOUT_SECONDS = 30;

    private static final long RETRY_DELAY_MILLIS = 500;

    /** A worker stops a task only between two calls, so each waits briefly. */
    private static final String PATH_PREFIX = "/changes?limit=10000&wait=1&cursor=";

    private static final Pattern ERROR_MESSAGE = Pattern.compile("\"message\":\"(.*?)\",\"");

    /** The transactions of one response, and the cursor from which the next continues. */
    record Page(String lines, String cursor) {}

    private final ConnectorConfig config;
    private final List<String> urls;
    private final HttpClient http;
    private int urlIndex;

    FeedClient(ConnectorConfig config) {
        this.config = config;
        this.urls = config.getList(ConnectorConfig.URLS);
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        String trustedCertificates = config.getString(ConnectorConfig.TLS_CA);
        if (!trustedCertificates.isEmpty()) {
            builder.sslContext(createSslContext(Path.of(trustedCertificates)));
        }
        this.http = builder.build();
    }

    /** Returns an empty page at {@code cursor} during an outage. Throws if the cursor, the login or a certificate is refused. */
    Page fetchPage(String cursor) throws InterruptedException {
        String url = urls.get(urlIndex);
        // The timeout of a request would not cover the body of its response.
        CompletableFuture<HttpResponse<String>> call =
                http.sendAsync(createRequest(url, cursor), HttpResponse.BodyHandlers.ofString());
        String failure;
        try {
            HttpResponse<String> response = call.get(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            if (response.statusCode() < HttpURLConnection.HTTP_INTERNAL_ERROR
                    && !RETRYABLE_PROXY_STATUSES.contains(response.statusCode())) {
                return parsePage(url, cursor, response);
            }
            failure = describeError(response);
        } catch (ExecutionException | TimeoutException e) {
            if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .anyMatch(CertificateException.class::isInstance)) {
                throw new ConnectException(
                        "The certificate of url=%s is refused; check %s and the host name: %s"
                                .formatted(url, ConnectorConfig.TLS_CA, e.getMessage()),
                        e);
            }
            failure = Objects.requireNonNullElse(e.getCause(), e).toString();
        } finally {
            call.cancel(true);
        }
        LOG.warn("Cannot read the change feed from url={}, and will retry: {}", url, failure);
        urlIndex = (urlIndex + 1) % urls.size();
        Thread.sleep(RETRY_DELAY_MILLIS);
        return new Page("", cursor);
    }

    private HttpRequest createRequest(String url, String cursor) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(url).resolve(PATH_PREFIX + URLEncoder.encode(cursor, UTF_8)));
        String user = config.getString(ConnectorConfig.USER);
        if (!user.isEmpty()) {
            String login =
                    user + ":" + config.getPassword(ConnectorConfig.PASSWORD).value();
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
        }
        return request.build();
    }

    private static Page parsePage(String url, String cursor, HttpResponse<String> response) {
        String nextCursor = response.headers().firstValue("Stratagraph-Cursor").orElse(null);
        if (response.statusCode() == HttpURLConnection.HTTP_OK && nextCursor != null) {
            return new Page(response.body(), nextCursor);
        }
        String advice = switch (response.statusCode()) {
            case HttpURLConnection.HTTP_UNAUTHORIZED ->
                "Check %s and %s".formatted(ConnectorConfig.USER, ConnectorConfig.PASSWORD);
            case HttpURLConnection.HTTP_BAD_REQUEST ->
                "To continue from another cursor, stop the connector, delete its offsets, and set "
                        + ConnectorConfig.START;
            default -> "Check that %s names front servers".formatted(ConnectorConfig.URLS);
        };
        throw new ConnectException("Cannot read the changes after cursor=%s from url=%s: %s. %s"
                .formatted(cursor, url, describeError(response), advice));
    }

    private static String describeError(HttpResponse<String> response) {
        Matcher message = ERROR_MESSAGE.matcher(response.body());
        return message.find() ? message.group(1) : "status=" + response.statusCode();
    }

    private static SSLContext createSslContext(Path trustedCertificates) {
        try (InputStream input = Files.newInputStream(trustedCertificates)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry("authority" + store.size(), certificate);
            }
            if (store.size() == 0) {
                throw new CertificateException("the file has no certificate");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new ConnectException(
                    "Cannot read %s=%s: %s".formatted(ConnectorConfig.TLS_CA, trustedCertificates, e), e);
        }
    }
}
