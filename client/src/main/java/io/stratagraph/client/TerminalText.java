package io.stratagraph.client;

import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps ids and values in a command's output from driving the terminal. */
public final class TerminalText {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private TerminalText() {}

    /** Returns {@code text} as one line, with each control character as a Unicode escape. */
    public static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
    }

    /** Like {@link #escapeControlCharacters}, but keeps the line breaks. */
    public static String escapeLines(String text) {
        return text.lines().map(TerminalText::escapeControlCharacters).collect(Collectors.joining("\n"));
    }
}
