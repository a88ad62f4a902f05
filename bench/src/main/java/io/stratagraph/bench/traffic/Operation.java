package io.stratagraph.bench.traffic;

import java.util.Arrays;
import java.util.Collections;

/** The operations of the workload, each with its percentage of its category. */
public enum Operation {
    ADD_PAYMENT(Category.WRITE, 50),
    LINK_DEVICE(Category.WRITE, 25),
    MERGE_ACCOUNT(Category.WRITE, 10),
    FLAG_CARD(Category.WRITE, 15),
    ONE_HOP(Category.TRAVERSAL, 25),
    TWO_HOP_COUNT(Category.TRAVERSAL, 50),
    FOUR_HOP(Category.TRAVERSAL, 10),
    HOURLY_TOTAL(Category.TRAVERSAL, 10),
    NEWEST_PAYMENTS(Category.TRAVERSAL, 5),
    BY_EMAIL(Category.SEARCH, 40),
    BY_PHONE(Category.SEARCH, 20),
    IP_RANGE(Category.SEARCH, 30),
    RECENT_FLAGS(Category.SEARCH, 10),
    /** Follows one in ten acknowledged {@link #FLAG_CARD} writes, on another front server. */
    SEARCH_AFTER_FLAG(Category.SEARCH, 0),
    /** In the final checks, replaces a two-hop count whose limits allow several answers. */
    LINK_COUNT(Category.TRAVERSAL, 0);

    private static final Operation[][] BY_PERCENTILE = Arrays.stream(Category.values())
            .map(category -> Arrays.stream(values())
                    .filter(operation -> operation.category == category)
                    .flatMap(operation -> Collections.nCopies(operation.percentage, operation).stream())
                    .toArray(Operation[]::new))
            .toArray(Operation[][]::new);

    private final Category category;
    private final int percentage;

    Operation(Category category, int percentage) {
        this.category = category;
        this.percentage = percentage;
    }

    /** Returns the operation of {@code category} at {@code percentile}, a value in [0, 100). */
    static Operation select(Category category, int percentile) {
        return BY_PERCENTILE[category.ordinal()][percentile];
    }

    /** Returns whether the operation is part of the offered rate and of its category's latency limit. */
    public boolean isScheduled() {
        return percentage > 0;
    }

    public Category getCategory() {
        return category;
    }
}
