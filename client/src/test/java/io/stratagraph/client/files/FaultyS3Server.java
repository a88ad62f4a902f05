package io.stratagraph.client.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import software.amazon.awssdk.utils.Md5Utils;

/** One bucket in memory, which the S3 clients of this process use while it is open. It can damage each request and response. */
public final class FaultyS3Server implements AutoCloseable {
    public enum Fault {
        NONE,
        /** The server checks {@code Content-MD5}, if the request has it. */
        FLIP_REQUEST,
        /** The server stores the damaged body. */
        FLIP_STORED,
        FLIP_RESPONSE,
        CUT_AFTER_STATUS_LINE,
        CUT_IN_HEADERS,
        CUT_IN_BODY,
        CUT_ERROR_RESPONSE,
        /** The server reads no byte of the body, and leaves the connection open. */
        STALL
    }

    /** {@code key} is empty for a listing. */
    public record Request(String method, String key, Map<String, String> query, Map<String, String> headers) {
        public boolean completesUpload() {
            return method.equals("POST") && query.containsKey("uploadId");
        }
    }

    private record Response(int status, byte[] body) {
        Response(int status, String body) {
            this(status, body.getBytes(ISO_8859_1));
        }
    }

    private static final Response NOT_FOUND = new Response(404, "<Error><Code>NoSuchKey</Code></Error>");
    private static final Response EMPTY = new Response(200, "");

    public final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    /** May block, which delays the request. */
    public volatile Function<Request, Fault> faultSelector = _ -> Fault.NONE;

    /** Makes the first page of a listing empty, and repeats the common prefixes on a page for each object. */
    public volatile boolean hasIrregularPages;

    /** Listed although they have no object. */
    public volatile List<String> emptyPrefixes = List.of();

    private final Map<String, NavigableMap<Integer, byte[]>> partsByUploadId = new ConcurrentHashMap<>();
    private final Map<Socket, Boolean> connections = new ConcurrentHashMap<>();
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Map<String, String> properties = Map.of(
            "aws.endpointUrl", "http://127.0.0.1:" + listener.getLocalPort(),
            "aws.region", "us-east-1",
            "aws.accessKeyId", "test",
            "aws.secretAccessKey", "secret",
            "aws.disableEc2Metadata", "true");

    public FaultyS3Server() throws IOException {
        properties.forEach(System::setProperty);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket connection = listener.accept();
                    connections.put(connection, true);
                    Thread.startVirtualThread(() -> serveConnection(connection));
                }
            } catch (IOException _) {
                // The server is closed.
            }
        });
    }

    public Location getLocation(String key) {
        return Objects.requireNonNull(S3Location.tryParse("s3://bucket/" + key));
    }

    public static byte[] flipBit(byte[] content, int bitIndex) {
        byte[] damaged = content.clone();
        if (damaged.length > 0) {
            damaged[bitIndex / 8 % damaged.length] ^= (byte) (1 << (bitIndex % 8));
        }
        return damaged;
    }

    private void serveConnection(Socket connection) {
        try {
            connection.setTcpNoDelay(true);
            DataInputStream input = new DataInputStream(new BufferedInputStream(connection.getInputStream()));
            while (true) {
                Request request = readRequest(input);
                Fault fault = faultSelector.apply(request);
                if (fault == Fault.STALL) {
                    if (request.headers.containsKey("expect")) {
                        connection.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
                    }
                    return;
                }
                if (!serveRequest(request, fault, input, connection.getOutputStream())) {
                    connection.close();
                }
            }
        } catch (IOException _) {
            // Either side has closed the connection.
        }
    }

    private static Request readRequest(DataInputStream input) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            head.append((char) input.readUnsignedByte());
        }
        List<String> lines = head.toString().strip().lines().toList();
        Map<String, String> headers = lines.stream()
                .skip(1)
                .map(line -> line.split(": ?", 2))
                .collect(Collectors.toMap(field -> field[0].toLowerCase(Locale.ROOT), field -> field[1]));
        String[] requestLine = lines.getFirst().split(" ", 3);
        URI uri = URI.create(requestLine[1]);
        Map<String, String> query = new HashMap<>();
        for (String parameter :
                Objects.requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
            String[] fields = (parameter + "=").split("=", 3);
            query.put(fields[0], URLDecoder.decode(fields[1], ISO_8859_1));
        }
        // Like SeaweedFS, this normalizes a key and not the prefix of a listing.
        return new Request(
                requestLine[0], uri.getPath().replaceAll("/+", "/").replaceFirst("/bucket/?", ""), query, headers);
    }

    /** Returns false if the response was cut. */
    private boolean serveRequest(Request request, Fault fault, DataInputStream input, OutputStream output)
            throws IOException {
        if (request.headers.containsKey("expect")) {
            output.write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
        }
        byte[] body = input.readNBytes(Integer.parseInt(request.headers.getOrDefault("content-length", "0")));
        body = fault == Fault.FLIP_REQUEST ? flipBit(body, 4 * body.length) : body;
        Response response;
        if (fault == Fault.CUT_ERROR_RESPONSE) {
            response = new Response(503, "<Error><Code>SlowDown</Code></Error>");
        } else if (!request.headers
                .getOrDefault("content-md5", Md5Utils.md5AsBase64(body))
                .equals(Md5Utils.md5AsBase64(body))) {
            response = new Response(400, "<Error><Code>BadDigest</Code></Error>");
        } else {
            response = runRequest(request, fault == Fault.FLIP_STORED ? flipBit(body, 4 * body.length) : body);
        }
        String statusLine = "HTTP/1.1 %d Status\r\n".formatted(response.status);
        String head = "%sETag: \"tag\"\r\nContent-Length: %d\r\n\r\n".formatted(statusLine, response.body.length);
        byte[] content = request.method.equals("HEAD") ? new byte[0] : response.body;
        byte[] message = ArrayUtils.addAll(
                head.getBytes(ISO_8859_1),
                fault == Fault.FLIP_RESPONSE ? flipBit(content, 4 * content.length) : content);
        int byteCount = switch (fault) {
            case CUT_AFTER_STATUS_LINE -> statusLine.length();
            case CUT_IN_HEADERS -> head.indexOf("Content-Length");
            case CUT_IN_BODY -> head.length() + content.length / 2;
            case CUT_ERROR_RESPONSE -> head.length();
            default -> message.length;
        };
        output.write(message, 0, byteCount);
        return byteCount == message.length;
    }

    private synchronized Response runRequest(Request request, byte[] body) {
        if (request.query.containsKey("uploads")) {
            String uploadId = UUID.randomUUID().toString();
            partsByUploadId.put(uploadId, new ConcurrentSkipListMap<>());
            return new Response(200, "<Result><UploadId>%s</UploadId></Result>".formatted(uploadId));
        }
        if (request.query.containsKey("uploadId")) {
            return runUploadRequest(request, body);
        }
        if (request.key.isEmpty()) {
            return listKeys(request.query.get("prefix"), request.query.get("continuation-token"));
        }
        byte[] content = objects.get(request.key);
        switch (request.method) {
            case "PUT" -> objects.put(request.key, body);
            case "DELETE" -> objects.remove(request.key);
            default -> {
                if (content == null || !request.headers.containsKey("range")) {
                    return content == null ? NOT_FOUND : new Response(200, content);
                }
                String[] range = request.headers.get("range").split("[=-]", 3);
                return new Response(
                        206, Arrays.copyOfRange(content, Integer.parseInt(range[1]), Integer.parseInt(range[2]) + 1));
            }
        }
        return EMPTY;
    }

    private Response runUploadRequest(Request request, byte[] body) {
        NavigableMap<Integer, byte[]> parts = partsByUploadId.get(request.query.get("uploadId"));
        if (parts == null) {
            return NOT_FOUND;
        }
        if (request.method.equals("PUT")) {
            parts.put(Integer.valueOf(request.query.get("partNumber")), body);
            return EMPTY;
        }
        partsByUploadId.remove(request.query.get("uploadId"));
        if (request.completesUpload()) {
            objects.put(request.key, parts.values().stream().reduce(new byte[0], ArrayUtils::addAll));
        }
        return new Response(200, "<Result></Result>");
    }

    private Response listKeys(String prefix, String token) {
        List<String> keys =
                objects.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
        List<String> files = keys.stream()
                .filter(key -> key.indexOf('/', prefix.length()) < 0)
                .map("<Contents><Key>%s</Key></Contents>"::formatted)
                .toList();
        String prefixes = Stream.concat(keys.stream(), emptyPrefixes.stream().filter(key -> key.startsWith(prefix)))
                .filter(key -> key.indexOf('/', prefix.length()) >= 0)
                .map(key -> key.substring(0, key.indexOf('/', prefix.length()) + 1))
                .distinct()
                .map("<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>"::formatted)
                .collect(Collectors.joining());
        int pageIndex = token == null ? 0 : Integer.parseInt(token);
        String entries = String.join("", files) + prefixes;
        if (hasIrregularPages) {
            entries = pageIndex == 0 ? "" : prefixes + (pageIndex <= files.size() ? files.get(pageIndex - 1) : "");
        }
        return new Response(
                200,
                "<Result><IsTruncated>%b</IsTruncated><NextContinuationToken>%d</NextContinuationToken>%s</Result>"
                        .formatted(hasIrregularPages && pageIndex <= files.size(), pageIndex + 1, entries));
    }

    @Override
    public void close() throws IOException {
        properties.keySet().forEach(System::clearProperty);
        listener.close();
        for (Socket connection : connections.keySet()) {
            connection.close();
        }
    }
}
