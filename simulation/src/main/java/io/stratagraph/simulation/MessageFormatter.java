package io.stratagraph.simulation;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a message for a trace. Unlike {@code toString}, it shows the content of arrays, so traces are comparable. */
final class MessageFormatter {
    private static final int MAX_SHOWN_BYTES = 24;

    private MessageFormatter() {}

    static String format(@Nullable Object value) {
        return switch (value) {
            case byte[] bytes ->
                bytes.length > MAX_SHOWN_BYTES
                        ? "(" + bytes.length + " bytes)"
                        : "0x" + HexFormat.of().formatHex(bytes);
            case int[] numbers -> Arrays.toString(numbers);
            case long[] numbers -> Arrays.toString(numbers);
            case Collection<?> items ->
                items.stream().map(MessageFormatter::format).collect(Collectors.joining(", ", "[", "]"));
            case Record record ->
                Arrays.stream(record.getClass().getRecordComponents())
                        .map(component -> component.getName() + "=" + format(readComponent(record, component)))
                        .collect(Collectors.joining(", ", record.getClass().getSimpleName() + "(", ")"));
            case null, default -> String.valueOf(value);
        };
    }

    private static @Nullable Object readComponent(Record record, RecordComponent component) {
        try {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            return accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot read " + component, e);
        }
    }
}
