package io.stratagraph.front.fallback.process;

import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Describes what a step pushes down, for {@code explain()} and {@code profile()}. */
final class PushdownText {
    private PushdownText() {}

    static String describe(
            List<String> labels, List<PropertyFilter> filters, @Nullable PropertyOrder order, int limit) {
        StringJoiner text = new StringJoiner(", ", "pushdown[", "]");
        if (!labels.isEmpty()) {
            text.add("label " + String.join("|", labels));
        }
        for (PropertyFilter filter : filters) {
            filter.predicates()
                    .forEach(predicate -> text.add(
                            filter.key() + " " + predicate.operator().name().toLowerCase(Locale.ROOT)));
        }
        if (order != null) {
            text.add("order " + order.key() + (order.descending() ? " desc" : " asc"));
        }
        if (limit != StepPatterns.NO_LIMIT) {
            text.add("limit " + limit);
        }
        return text.toString();
    }
}
