package io.stratagraph.front.plan;

import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Steps that run child traversals. Each runs a child once for a whole batch, never once per row. */
final class ChildSteps {
    private ChildSteps() {}

    /** Returns, for each of {@code children}, its first result for each row or null. The children run in parallel. */
    static CompletableFuture<List<Object[]>> evaluateColumns(
            QueryContext context, List<Pipeline> children, List<Row> rows) {
        List<CompletableFuture<Object[]>> columns = new ArrayList<>(children.size());
        for (Pipeline child : children) {
            columns.add(child.evaluateFirst(context, rows));
        }
        return Futures.collectAll(columns);
    }

    /** {@code local}: the child's rows keep their paths. */
    static Transform createLocal(Pipeline child, long limitPerInput) {
        return (context, rows) ->
                child.evaluateEach(context, rows, limitPerInput).thenApply(results -> restoreGroups(results, rows));
    }

    /** {@code map}, with a limit of 1, and {@code flatMap}: only the child's result is appended to the path. */
    static Transform createFlatMap(Pipeline child, long limitPerInput) {
        return (context, rows) ->
                child.evaluateEach(context, rows, limitPerInput).thenApply(results -> moveInputs(results, rows));
    }

    static Transform createSideEffect(Pipeline child) {
        return (context, rows) ->
                child.evaluateEach(context, rows, Operator.UNBOUNDED).thenApply(results -> rows);
    }

    /** Passes a row if the number of {@code children} that have a result for it is in [minCount, maxCount]. */
    static Transform createFilter(List<Pipeline> children, int minCount, int maxCount) {
        return (context, rows) -> evaluateColumns(context, children, rows).thenApply(columns -> {
            List<Row> output = new ArrayList<>();
            for (int index = 0; index < rows.size(); index++) {
                int count = 0;
                for (Object[] column : columns) {
                    count += column[index] == null ? 0 : 1;
                }
                if (count >= minCount && count <= maxCount) {
                    output.add(rows.get(index));
                }
            }
            return output;
        });
    }

    /** {@code project}: a key whose modulator has no result is left out. */
    static Transform createProject(List<String> keys, List<Pipeline> modulators) {
        return (context, rows) -> evaluateColumns(context, modulators, rows).thenApply(columns -> {
            List<Row> output = new ArrayList<>(rows.size());
            for (int index = 0; index < rows.size(); index++) {
                Map<String, Object> map = new LinkedHashMap<>();
                for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
                    Object value = columns.get(keyIndex % columns.size())[index];
                    if (value != null) {
                        map.put(keys.get(keyIndex), value);
                    }
                }
                output.add(rows.get(index).moveTo(map));
            }
            return output;
        });
    }

    /** {@code coalesce}: a branch runs only for the rows for which all earlier branches had no result. */
    static Transform createCoalesce(List<Pipeline> branches) {
        return (context, rows) -> {
            List<Row> pending = new ArrayList<>(rows.size());
            for (int index = 0; index < rows.size(); index++) {
                pending.add(rows.get(index).withGroup(index));
            }
            return evaluateBranches(context, branches, pending, new ArrayList<>())
                    .thenApply(results -> moveInputs(sortByGroup(results), rows));
        };
    }

    private static CompletableFuture<List<Row>> evaluateBranches(
            QueryContext context, List<Pipeline> branches, List<Row> pending, List<Row> results) {
        if (branches.isEmpty() || pending.isEmpty()) {
            return CompletableFuture.completedFuture(results);
        }
        return branches.getFirst()
                .evaluateEach(context, pending, Operator.UNBOUNDED)
                .thenCompose(branchResults -> {
                    results.addAll(restoreGroups(branchResults, pending));
                    List<Row> remaining = partitionByResult(pending, branchResults, new ArrayList<>());
                    return evaluateBranches(context, branches.subList(1, branches.size()), remaining, results);
                });
    }

    /** {@code union} of branches without a barrier: all results of one row precede those of the next. */
    static Transform createUnion(List<Pipeline> branches) {
        return (context, rows) -> evaluateUnion(
                        branches, branch -> branch.evaluateEach(context, rows, Operator.UNBOUNDED))
                .thenApply(results -> restoreGroups(sortByGroup(results), rows));
    }

    /** {@code union} with a barrier: each branch sees its whole group, and a group without rows has no result. */
    static Barrier createBarrierUnion(List<Pipeline> branches) {
        return (context, rows, groupCount) -> {
            boolean[] hasRows = markGroups(rows, groupCount);
            return evaluateUnion(
                            branches, branch -> branch.evaluateGroups(context, rows, groupCount, Operator.UNBOUNDED))
                    .thenApply(results -> Transform.retainRows(results, result -> hasRows[result.group()]));
        };
    }

    private static CompletableFuture<List<Row>> evaluateUnion(
            List<Pipeline> branches, Function<Pipeline, CompletableFuture<List<Row>>> evaluate) {
        return Futures.collectAll(branches.stream().map(evaluate).toList()).thenApply(branchResults -> {
            List<Row> results = new ArrayList<>();
            branchResults.forEach(results::addAll);
            return results;
        });
    }

    /** Adds the {@code inputs} that have a row in {@code results} to {@code matched}, and returns the others. */
    static List<Row> partitionByResult(List<Row> inputs, List<Row> results, List<Row> matched) {
        boolean[] hasResult = markGroups(results, inputs.size());
        List<Row> unmatched = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            (hasResult[index] ? matched : unmatched).add(inputs.get(index));
        }
        return unmatched;
    }

    /** Gives each of a child's {@code results} the group of the input from which it descends. */
    static List<Row> restoreGroups(List<Row> results, List<Row> inputs) {
        List<Row> output = new ArrayList<>(results.size());
        for (Row result : results) {
            output.add(result.withGroup(inputs.get(result.group()).group()));
        }
        return output;
    }

    private static List<Row> moveInputs(List<Row> results, List<Row> inputs) {
        List<Row> output = new ArrayList<>(results.size());
        for (Row result : results) {
            output.add(inputs.get(result.group()).moveTo(result.value()));
        }
        return output;
    }

    private static boolean[] markGroups(List<Row> rows, int groupCount) {
        boolean[] isPresent = new boolean[groupCount];
        for (Row row : rows) {
            isPresent[row.group()] = true;
        }
        return isPresent;
    }

    private static List<Row> sortByGroup(List<Row> rows) {
        rows.sort(Comparator.comparingInt(Row::group));
        return rows;
    }
}
