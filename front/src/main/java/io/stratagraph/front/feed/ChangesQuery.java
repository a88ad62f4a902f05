package io.stratagraph.front.feed;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.protocol.admin.LabelList;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@code GET /changes}.
 *
 * @param cursor a cursor's text or {@link #EARLIEST}; null to start at {@code since}, or else at the present
 * @param since the transactions before the first one with at least this commit time are omitted
 * @param labels empty for all labels
 * @param waitSeconds how long the response may wait for its first transaction
 */
record ChangesQuery(@Nullable String cursor, @Nullable Instant since, Set<String> labels, int limit, int waitSeconds) {
    static final String EARLIEST = "earliest";

    private static final List<String> NAMES = List.of("cursor", "since", "labels", "limit", "wait");
    private static final int DEFAULT_LIMIT = 1_000;
    private static final int MAX_LIMIT = 100_000;
    private static final int MAX_WAIT_SECONDS = 10;
    private static final int MAX_YEAR = 9_999;

    /** Throws {@code INVALID_REQUEST} for any mistake, since an ignored cursor would be a gap. */
    static ChangesQuery parse(String queryString) {
        Map<String, List<String>> parameters;
        try {
            // Netty replaces malformed UTF-8, so each character stands for one byte until findValue.
            String bytes = new String(queryString.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
            parameters = new QueryStringDecoder(bytes, StandardCharsets.ISO_8859_1, false).parameters();
        } catch (IllegalArgumentException e) {
            throw StratagraphException.invalidRequest("The parameters are not URL-encoded: " + e.getMessage());
        }
        parameters.forEach((name, values) -> {
            if (!NAMES.contains(name) || values.size() > 1) {
                throw StratagraphException.invalidRequest(
                        "parameter='%.60s' is unknown or repeated; expected one each of %s".formatted(name, NAMES));
            }
        });
        String since = findValue(parameters, "since");
        String labels = findValue(parameters, "labels");
        return new ChangesQuery(
                findValue(parameters, "cursor"),
                since == null ? null : parseTime(since),
                labels == null ? Set.of() : Set.copyOf(LabelList.parseLabels("labels", labels)),
                parseNumber(parameters, "limit", DEFAULT_LIMIT, 1, MAX_LIMIT),
                parseNumber(parameters, "wait", 0, 0, MAX_WAIT_SECONDS));
    }

    private static @Nullable String findValue(Map<String, List<String>> parameters, String name) {
        List<String> values = parameters.get(name);
        if (values == null) {
            return null;
        }
        byte[] bytes = values.getFirst().getBytes(StandardCharsets.ISO_8859_1);
        return UnicodeText.decodeUtf8(bytes, 0, bytes.length);
    }

    private static Instant parseTime(String text) {
        try {
            // An offset's plus sign that was not URL-encoded arrives as a space.
            OffsetDateTime time = OffsetDateTime.parse(text.replace(' ', '+'));
            if (Math.abs(time.getYear()) <= MAX_YEAR) {
                return time.toInstant();
            }
        } catch (DateTimeParseException _) {
            // Refused below.
        }
        throw StratagraphException.invalidRequest(
                "since='%.60s' is not an ISO 8601 time with an offset, such as 2027-01-10T02:10:00Z".formatted(text));
    }

    private static int parseNumber(
            Map<String, List<String>> parameters, String name, int defaultValue, int min, int max) {
        String text = findValue(parameters, name);
        int value = text == null ? defaultValue : text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
        if (value < min || value > max) {
            throw StratagraphException.invalidRequest(
                    "%s='%.60s' is not a whole number from %d to %d".formatted(name, text, min, max));
        }
        return value;
    }
}
