package io.stratagraph.protocol.admin;

import io.stratagraph.model.StratagraphException;
import java.util.List;
import java.util.regex.Pattern;

/** Parses labels that are separated by commas. A backslash makes a following comma or space a part of the label. */
public final class LabelList {
    private static final Pattern SEPARATOR = Pattern.compile("(?<!\\\\),");
    private static final Pattern OUTER_SPACE = Pattern.compile("^ |(?<!\\\\) $");
    private static final Pattern ESCAPE = Pattern.compile("\\\\([, ])");

    private LabelList() {}

    /** Throws {@code INVALID_REQUEST}, which names {@code parameterName}, for a label that is empty or has an unescaped space at either end. */
    public static List<String> parseLabels(String parameterName, String text) {
        List<String> labels = List.of(SEPARATOR.split(text, -1));
        for (String label : labels) {
            if (label.isEmpty()) {
                throw StratagraphException.invalidRequest(
                        "%s='%.60s' has an empty label".formatted(parameterName, text));
            }
            if (OUTER_SPACE.matcher(label).find()) {
                throw StratagraphException.invalidRequest(
                        "%s has label='%.60s' with a space at its start or end; remove the space, or write a backslash before it"
                                .formatted(parameterName, label));
            }
        }
        return labels.stream()
                .map(label -> ESCAPE.matcher(label).replaceAll("$1"))
                .toList();
    }
}
