package io.stratagraph.front.server.driver;

import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The driver of a client, as far as its {@code User-Agent} header identifies it.
 *
 * @param readsOffsetDateTime false if {@code Date} is the only date type that the driver is known to read
 */
public record DriverProfile(Language language, boolean readsOffsetDateTime) {
    /** Other packages ask for a capability, so that what is known of each driver stays in this one. */
    enum Language {
        JAVA,
        JAVASCRIPT,
        PYTHON,
        GO,
        DOTNET,
        UNKNOWN
    }

    /** Gets every value in the type that it has. */
    public static final DriverProfile UNKNOWN = new DriverProfile(Language.UNKNOWN, true);

    private static final Pattern STOCK_USER_AGENT = Pattern.compile(
            "gremlin-(?<language>java|javascript|python|go|dotnet)[./](?<before38>3\\.[0-7]\\b)?",
            Pattern.CASE_INSENSITIVE);

    /** The JavaScript driver sends its runtime's user agent where there is one, as in Node.js 21 and later. */
    private static final Pattern JAVASCRIPT_RUNTIME =
            Pattern.compile("(?:Node\\.js|Deno|Bun|Mozilla)/.*|node|Cloudflare-Workers");

    /** What the Python driver's transport sends if the driver's own user agent is disabled. */
    private static final Pattern PYTHON_RUNTIME = Pattern.compile("Python/\\S+ aiohttp/\\S+");

    /** Identifies the sender of an HTTP request or, with {@code isWebSocket}, of a WebSocket handshake. */
    public static DriverProfile fromUserAgent(String userAgent, boolean isWebSocket) {
        Matcher stock = STOCK_USER_AGENT.matcher(userAgent);
        if (stock.find()) {
            Language language = Language.valueOf(stock.group("language").toUpperCase(Locale.ROOT));
            return new DriverProfile(language, language == Language.JAVA || stock.group("before38") == null);
        }
        if (isWebSocket && PYTHON_RUNTIME.matcher(userAgent).matches()) {
            return new DriverProfile(Language.PYTHON, true);
        }
        return isWebSocket && JAVASCRIPT_RUNTIME.matcher(userAgent).matches()
                ? new DriverProfile(Language.JAVASCRIPT, false)
                : UNKNOWN;
    }

    /** Returns whether {@code userAgent} of a WebSocket names one of TinkerPop's drivers, or a runtime of one that is no browser. */
    public static boolean isStockDriver(String userAgent) {
        return namesDriver(userAgent)
                || (fromUserAgent(userAgent, true).language() != Language.UNKNOWN && !userAgent.startsWith("Mozilla/"));
    }

    /** Returns whether {@code userAgent} is the one that TinkerPop's drivers compose, and not that of a runtime. */
    public static boolean namesDriver(String userAgent) {
        return STOCK_USER_AGENT.matcher(userAgent).find();
    }

    /** Returns whether the driver sends a {@code close} after the commit or rollback of a session. */
    public boolean closesSessions() {
        return language != Language.DOTNET;
    }

    /** Returns whether the driver sends all requests of a session over one WebSocket, which it replaces only after losing it. */
    public boolean usesOneWebSocketPerSession() {
        return language != Language.DOTNET && language != Language.UNKNOWN;
    }

    /** Returns whether each message of a session names the processor {@code session} before its query. */
    public boolean namesSessionProcessor() {
        return language != Language.UNKNOWN;
    }

    /** Returns whether a request ends at the next final message, whatever its id. */
    public boolean ignoresResponseId() {
        return language == Language.PYTHON;
    }

    /** Returns whether {@code tx.commit()} does not read the response. */
    public boolean ignoresCommitResponse() {
        return language == Language.PYTHON;
    }

    /** Like {@link #ignoresCommitResponse}, but also true of an unidentified driver. */
    public boolean mayIgnoreCommitResponse() {
        return ignoresCommitResponse() || language == Language.UNKNOWN;
    }

    /** Returns what to send over GraphBinary in place of {@code value}, whose type the driver may lack. */
    public @Nullable Object toReadableValue(@Nullable Object value) {
        return switch (language) {
            case JAVASCRIPT -> JavaScriptValues.toReadableValue(value);
            case GO -> GoValues.toReadableValue(value);
            // The driver rounds to microseconds, and fails if that leads past the year 9999.
            case PYTHON -> value instanceof OffsetDateTime date ? date.truncatedTo(ChronoUnit.MICROS) : value;
            case DOTNET -> DotNetValues.toReadableValue(value);
            case JAVA, UNKNOWN -> value;
        };
    }

    /** Throws {@code INVALID_REQUEST} if the driver would misread {@code results} in GraphBinary or, without {@code isBinary}, in typed GraphSON. */
    public void checkResults(@Nullable List<?> results, boolean isBinary) {
        MapKeyCheck.checkForDriver(results, this, isBinary);
        if (language == Language.DOTNET) {
            DotNetValues.checkResults(results, this, isBinary);
        }
    }

    /** Returns whether nothing may follow a binary value in a GraphBinary response. */
    public boolean readsBinaryOnlyAtEnd() {
        return language == Language.JAVASCRIPT;
    }

    public boolean readsIntegersAsDoubles() {
        return language == Language.JAVASCRIPT;
    }

    /** Returns whether the driver reads a 64-bit integer as a double, and {@code value} has over 53 bits. */
    public boolean roundsLong(long value) {
        return readsIntegersAsDoubles() && !isSafeInteger(value);
    }

    /** Returns whether no other integer has the same nearest double as {@code integer}. */
    public static boolean isSafeInteger(Number integer) {
        return Math.abs(integer.doubleValue()) < 0x1p53;
    }
}
