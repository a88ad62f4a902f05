package io.stratagraph.front.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * {@code group} and {@code groupCount}: one map per group of rows. Each distinct key becomes a group of the {@code
 * reduction}, so all keys share its round trips. A row without a key and a key without a result are left out.
 *
 * @param reduction ends with its only barrier, a reducing step
 */
record Grouping(Pipeline keyModulator, Pipeline reduction) implements Barrier {
    private record Bucket(int group, Object key) {}

    @Override
    public CompletableFuture<List<Row>> apply(QueryContext context, List<Row> rows, int groupCount) {
        List<Bucket> buckets = new ArrayList<>();
        return keyModulator
                .evaluateFirst(context, rows)
                .thenCompose(keys -> {
                    List<Row> inputs = assignBuckets(rows, keys, buckets);
                    return inputs.isEmpty()
                            ? CompletableFuture.completedFuture(inputs)
                            : reduction.evaluateGroups(context, inputs, buckets.size(), 1);
                })
                .thenApply(results -> {
                    List<Map<Object, Object>> maps = new ArrayList<>(groupCount);
                    List<Row> output = new ArrayList<>(groupCount);
                    for (int group = 0; group < groupCount; group++) {
                        maps.add(new HashMap<>());
                        output.add(context.createStartRow(group).moveTo(maps.getLast()));
                    }
                    for (Row result : results) {
                        Bucket bucket = buckets.get(result.group());
                        maps.get(bucket.group).put(bucket.key, result.value());
                    }
                    return output;
                });
    }

    private static List<Row> assignBuckets(List<Row> rows, Object[] keys, List<Bucket> buckets) {
        Map<Bucket, Integer> indexes = new HashMap<>();
        List<Row> assigned = new ArrayList<>(rows.size());
        for (int index = 0; index < keys.length; index++) {
            Object key = keys[index];
            if (key != null) {
                Row row = rows.get(index);
                assigned.add(row.withGroup(indexes.computeIfAbsent(
                        new Bucket(row.group(), ValueSteps.canonicalize(key)), _ -> {
                            buckets.add(new Bucket(row.group(), key));
                            return buckets.size() - 1;
                        })));
            }
        }
        return assigned;
    }
}
