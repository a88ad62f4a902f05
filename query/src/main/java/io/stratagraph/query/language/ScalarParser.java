package io.stratagraph.query.language;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Parses the numbers and strings of one script, and ranges of them such as {@code 1..5}, which become lists. */
final class ScalarParser {
    /** TinkerPop reads the bounds of a range without their radix and their escape sequences. */
    private static final Pattern MISREAD_RANGE_BOUND = Pattern.compile("^[+-]?0\\d|\\\\");

    private final ScriptScanner scanner;
    private long rangeItemCount;

    ScalarParser(ScriptScanner scanner) {
        this.scanner = scanner;
    }

    Object parseScalarOrRange() {
        int start = scanner.getPosition();
        Object first = parseScalar();
        int end = scanner.getPosition();
        if (!scanner.acceptRangeOperator()) {
            return first;
        }
        checkRangeBound(start, end);
        scanner.peek();
        start = scanner.getPosition();
        Object last = parseScalar();
        checkRangeBound(start, scanner.getPosition());
        return createRange(first, last);
    }

    private void checkRangeBound(int start, int end) {
        if (MISREAD_RANGE_BOUND.matcher(scanner.getText(start, end)).find()) {
            throw scanner.newSyntaxError("a range takes bounds without leading zeros and escape sequences");
        }
    }

    private Object parseScalar() {
        return scanner.isAtNumber() ? scanner.readNumber() : scanner.readString();
    }

    private List<Object> createRange(Object first, Object last) {
        List<Object> items = new ArrayList<>();
        if (first instanceof Integer start && last instanceof Integer end) {
            forEachInRange(start, end, items::add);
        } else if (first instanceof String start
                && last instanceof String end
                && !start.isEmpty()
                && start.length() == end.length()
                && start.regionMatches(0, end, 0, start.length() - 1)) {
            String prefix = start.substring(0, start.length() - 1);
            rangeItemCount += (long) prefix.length() * Math.abs(start.compareTo(end));
            forEachInRange(
                    start.charAt(prefix.length()),
                    end.charAt(prefix.length()),
                    character -> items.add(prefix + Character.toString(character)));
        } else {
            throw scanner.newSyntaxError(
                    "a range takes two integers, or two strings that differ in the last character");
        }
        return items;
    }

    private void forEachInRange(int start, int end, Consumer<Integer> action) {
        long itemCount = Math.abs((long) end - start) + 1;
        rangeItemCount += itemCount;
        if (rangeItemCount > QueryLimits.MAX_RANGE_ITEMS) {
            throw QueryLimits.newLimitError("items in range literals", QueryLimits.MAX_RANGE_ITEMS);
        }
        for (int offset = 0; offset < itemCount; offset++) {
            action.accept(start <= end ? start + offset : start - offset);
        }
    }
}
