package io.stratagraph.server;

import io.micrometer.core.instrument.Gauge;
import io.stratagraph.runtime.NodeRuntime;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports when the first of the certificates that this process has loaded expires. A restart loads renewed files. */
final class CertificateMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateMonitor.class);
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);
    private static final Duration CHECK_INTERVAL = Duration.ofHours(1);

    // The key purposes of RFC 5280, section 4.2.1.12.
    private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";
    private static final String ANY_PURPOSE = "2.5.29.37.0";

    private record Expiry(Path file, String subject, Instant time) {}

    /** Null without TLS. */
    private final @Nullable Expiry firstExpiry;

    /** Throws {@link IllegalArgumentException} if a file has no certificate, or other nodes would refuse this node's. */
    CertificateMonitor(@Nullable Path certificateFile, @Nullable Path authorityFile) throws IOException {
        List<Expiry> expiries = new ArrayList<>();
        try {
            if (certificateFile != null) {
                List<X509Certificate> chain = readCertificates(certificateFile);
                chain.forEach(certificate -> expiries.add(getExpiry(certificateFile, certificate)));
                if (authorityFile != null) {
                    requireClientAuth(certificateFile, chain.getFirst());
                    // The file may also list unrelated authorities, and both the old and the new certificate of this
                    // one.
                    readCertificates(authorityFile).stream()
                            .filter(authority -> authority
                                    .getSubjectX500Principal()
                                    .equals(chain.getLast().getIssuerX500Principal()))
                            .max(Comparator.comparing(X509Certificate::getNotAfter))
                            .ifPresent(authority -> expiries.add(getExpiry(authorityFile, authority)));
                }
            }
        } catch (CertificateException e) {
            throw new IllegalArgumentException(
                    "Cannot read --tls-certificate=%s or --tls-ca=%s: %s"
                            .formatted(certificateFile, authorityFile, e.getMessage()),
                    e);
        }
        this.firstExpiry =
                expiries.stream().min(Comparator.comparing(Expiry::time)).orElse(null);
    }

    /** Registers the metric, and logs a warning every hour once the expiry is near. */
    void start(NodeRuntime runtime) {
        double expirySeconds = firstExpiry == null
                ? Double.POSITIVE_INFINITY
                : firstExpiry.time().getEpochSecond();
        Gauge.builder("stratagraph.certificate.expiry.timestamp.seconds", () -> expirySeconds)
                .description(
                        "When the first of the node's TLS certificates expires, since the epoch; infinite without TLS")
                .register(runtime.getMeterRegistry());
        if (firstExpiry != null) {
            LOG.info("The TLS certificates are valid until {}", firstExpiry.time());
            Runnable check = () -> findWarning(Instant.now()).ifPresent(LOG::warn);
            check.run();
            runtime.getLoop().execute(() -> runtime.getLoop().scheduleRepeating(CHECK_INTERVAL.toNanos(), check));
        }
    }

    Optional<String> findWarning(Instant now) {
        return Optional.ofNullable(firstExpiry)
                .filter(expiry -> expiry.time().isBefore(now.plus(WARNING_PERIOD)))
                .map(expiry ->
                        "The certificate of subject=%s in file=%s %s at %s, after which new connections fail. Replace it and restart the node."
                                .formatted(
                                        expiry.subject(),
                                        expiry.file(),
                                        expiry.time().isBefore(now) ? "expired" : "expires",
                                        expiry.time()));
    }

    /** Like the TLS library, skips whatever else the PEM file holds, such as a key or comments. */
    private static List<X509Certificate> readCertificates(Path file) throws IOException, CertificateException {
        Matcher blocks = Pattern.compile("-+BEGIN[^-]*CERTIFICATE-+([^-]+)")
                .matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
        List<X509Certificate> certificates = new ArrayList<>();
        while (blocks.find()) {
            byte[] encoded = Base64.getMimeDecoder().decode(blocks.group(1));
            certificates.add((X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded)));
        }
        if (certificates.isEmpty()) {
            throw new CertificateException("file=%s has no PEM certificate".formatted(file));
        }
        return certificates;
    }

    private static void requireClientAuth(Path file, X509Certificate certificate) throws CertificateException {
        List<String> purposes = certificate.getExtendedKeyUsage();
        if (purposes != null && !purposes.contains(CLIENT_AUTH) && !purposes.contains(ANY_PURPOSE)) {
            throw new IllegalArgumentException(
                    "The extended key usage of --tls-certificate=%s lacks clientAuth, which a node needs to connect to other nodes"
                            .formatted(file));
        }
    }

    private static Expiry getExpiry(Path file, X509Certificate certificate) {
        return new Expiry(
                file,
                certificate.getSubjectX500Principal().getName(),
                certificate.getNotAfter().toInstant());
    }
}
