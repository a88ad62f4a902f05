package io.stratagraph.query.plan;

import java.util.ArrayList;
import java.util.List;

/**
 * All that the later steps read from the history of a row. Two rows with one value that agree in it have equal results.
 *
 * @param selectedLabels the step labels whose last value they read
 * @param countedLabels the step labels of which they read the number of values
 */
public record HistoryUse(List<String> selectedLabels, List<String> countedLabels) {
    public static final HistoryUse NONE = new HistoryUse(List.of(), List.of());

    public boolean isEmpty() {
        return selectedLabels.isEmpty() && countedLabels.isEmpty();
    }

    public HistoryUse addSelectedLabel(String label) {
        return selectedLabels.contains(label)
                ? this
                : new HistoryUse(Plans.concatenate(selectedLabels, List.of(label)), countedLabels);
    }

    public HistoryUse addCountedLabel(String label) {
        return countedLabels.contains(label)
                ? this
                : new HistoryUse(selectedLabels, Plans.concatenate(countedLabels, List.of(label)));
    }

    /** Returns the use before a step that gives the current value {@code labels}. */
    public HistoryUse overwriteLabels(List<String> labels) {
        List<String> remaining = new ArrayList<>(selectedLabels);
        return remaining.removeAll(labels) ? new HistoryUse(remaining, countedLabels) : this;
    }
}
