package io.stratagraph.front.server.request;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.apache.tinkerpop.gremlin.util.Tokens;

/** Refuses the names of options and request arguments that the server would otherwise ignore. */
public final class OptionNames {

    static final String ISOLATION = "isolation";

    /** The earlier name of {@code evaluationTimeout}, which the Python, JavaScript and .NET drivers still pass on. */
    static final String SCRIPT_TIMEOUT = "scriptEvaluationTimeout";

    /** In an HTTP body, the id by which {@code /gremlin/status} lists and cancels the query. */
    public static final String QUERY_ID = "queryId";

    private static final int MAX_COMPARED_LENGTH = 100;

    private static final List<String> OPTIONS = List.of(
            Tokens.ARGS_BATCH_SIZE,
            Tokens.ARGS_EVAL_TIMEOUT,
            Tokens.ARGS_MATERIALIZE_PROPERTIES,
            Query.IDEMPOTENCY_KEY,
            ISOLATION,
            Tokens.REQUEST_ID,
            Tokens.ARGS_USER_AGENT,
            SCRIPT_TIMEOUT);

    /** The options, and the other arguments of the Gremlin Server protocol. */
    private static final List<String> ARGUMENTS = Stream.concat(
                    Stream.of(
                            Tokens.ARGS_GREMLIN,
                            Tokens.ARGS_ALIASES,
                            Tokens.ARGS_BINDINGS,
                            Tokens.ARGS_LANGUAGE,
                            Tokens.ARGS_SESSION,
                            Tokens.ARGS_MANAGE_TRANSACTION,
                            Tokens.ARGS_MAINTAIN_STATE_AFTER_EXCEPTION,
                            Tokens.ARGS_HOST,
                            QUERY_ID,
                            "force",
                            "accept",
                            "rebindings"),
                    OPTIONS.stream())
            .toList();

    /** A hint for another database: a name with a namespace, as {@code Neptune#repeatMode}, or one of DataStax Graph. */
    private static final Pattern VENDOR_HINT =
            Pattern.compile(".*[#.:~].*|allow-filtering|ignore-unindexed|label-warning");

    /** Names that look like a hint but are meant for this server. */
    private static final Pattern OWN_NAME = Pattern.compile("stratagraph|idempoten", Pattern.CASE_INSENSITIVE);

    private OptionNames() {}

    /** Checks the names that {@code g.with()} set. */
    static void checkOptions(Set<String> names) {
        checkNames("option", names, OPTIONS);
    }

    /** Checks the arguments of a WebSocket message or the members of an HTTP body. */
    static void checkArguments(Set<?> names) {
        checkNames("request argument", names, ARGUMENTS);
    }

    private static void checkNames(String kind, Set<?> names, List<String> knownNames) {
        for (Object name : names) {
            if (!knownNames.contains(String.valueOf(name))) {
                checkUnknownName(kind, StringUtils.abbreviate(String.valueOf(name), MAX_COMPARED_LENGTH), knownNames);
            }
        }
    }

    private static void checkUnknownName(String kind, String name, List<String> knownNames) {
        String letters = StringUtils.replaceChars(name, "#.:~-_", "").toLowerCase(Locale.ROOT);

        String nearest = knownNames.stream()
                .min(Comparator.comparingInt(known -> measureDistance(letters, known)))
                .orElseThrow();
        boolean isForeign = VENDOR_HINT.matcher(name).matches() && !letters.equalsIgnoreCase(nearest);
        if (!isForeign || OWN_NAME.matcher(name).find()) {
            throw StratagraphException.invalidRequest(
                    "unknown %s '%s'; the nearest is '%s'".formatted(kind, name, nearest));
        }
    }

    /** A name that is part of the other, as {@code timeout} is, counts as equal. */
    private static int measureDistance(String name, String knownName) {
        String known = knownName.toLowerCase(Locale.ROOT);
        return known.contains(name) || name.contains(known)
                ? 0
                : LevenshteinDistance.getDefaultInstance().apply(name, known);
    }
}
