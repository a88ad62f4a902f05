package io.stratagraph.query.plan;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.query.plan.PlanNode.Bound;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.SetProperty;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.Unfold;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes plans for {@code explain()} and {@code profile()}. The text holds no id and no property value. */
public final class PlanPrinter {
    private final Function<PlanNode, String> accessPaths;

    /** {@code accessPaths} names the claim, index or scan that a {@link Search}, an {@link EdgeScan} or an {@link OrderedRead} uses. */
    public PlanPrinter(Function<PlanNode, String> accessPaths) {
        this.accessPaths = accessPaths;
    }

    /** Returns one line per top-level node. */
    public String describePlan(List<PlanNode> plan) {
        return plan.stream().map(this::describeNode).collect(Collectors.joining("\n"));
    }

    /** Returns the name and the arguments of {@code node}, followed by each child in brackets. */
    public String describeNode(PlanNode node) {
        StringBuilder text = new StringBuilder(node.getClass().getSimpleName());
        String arguments = describeArguments(node);
        if (!arguments.isEmpty()) {
            text.append('(').append(arguments).append(')');
        }
        for (List<PlanNode> child : node.children()) {
            text.append(child.stream().map(this::describeNode).collect(Collectors.joining(", ", " [", "]")));
        }
        return text.toString();
    }

    /** Describes what storage evaluates. A {@code limit} of at least {@link AdjacencyQuery#NO_LIMIT} is none. */
    public static String describePushdown(
            List<String> labels, List<PropertyFilter> filters, @Nullable PropertyOrder order, long limit) {
        StringJoiner text = new StringJoiner(", ", "pushdown[", "]");
        if (!labels.isEmpty()) {
            text.add("label " + String.join("|", labels));
        }
        for (PropertyFilter filter : filters) {
            filter.predicates().forEach(predicate -> text.add(filter.key() + " " + formatName(predicate.operator())));
        }
        if (order != null) {
            text.add("order " + order.key() + (order.descending() ? " desc" : " asc"));
        }
        if (limit < AdjacencyQuery.NO_LIMIT) {
            text.add("limit " + limit);
        }
        return text.toString();
    }

    /** Describes the output and the pushdown of {@code query}. */
    public static String describeQuery(AdjacencyQuery query) {
        return (query.getSummarizedKey() == null
                        ? formatName(query.output())
                        : "summary of " + query.getSummarizedKey())
                + (query.neighbor() == null ? "," : " of one pair,")
                + describePushdown(query.labels(), query.filters(), query.order(), query.limit());
    }

    private String describeArguments(PlanNode node) {
        return switch (node) {
            case Lookup lookup -> "by id, idCount=" + lookup.ids().size();
            case Search search ->
                accessPaths.apply(search) + ","
                        + describePushdown(
                                search.filter().labels(), search.filter().filters(), null, search.limit())
                        + describeResidual(search.filter())
                        + describeCorrelations(search.correlations());
            case OrderedRead read ->
                accessPaths.apply(read) + ","
                        + describePushdown(
                                List.of(),
                                List.of(),
                                new PropertyOrder(
                                        Objects.requireNonNullElse(read.order().key(), "id"),
                                        read.order().descending()),
                                read.limit());
            case EdgeScan scan ->
                accessPaths.apply(scan) + "," + describeFilter(scan.filter())
                        + describeCorrelations(scan.correlations());
            case Expand expand -> describeExpansion(expand);
            case Has has -> describeFilter(has.filter());
            case ReadProperties read -> formatName(read.view()) + " " + read.keys();
            case Endpoint endpoint -> endpoint.end() == null ? "other" : formatName(endpoint.end());
            case Compute compute -> compute.name();
            case Combine combine -> combine.name();
            case Unfold unfold -> unfold.name();
            case Test test -> test.name();
            case Select select -> select.pop() + " " + select.key();
            case Label label -> String.join(",", label.labels());
            case Exists exists -> exists.isNegated() ? "not" : "";
            case Range range -> range.low() + ".." + (range.high() == PlanNode.UNBOUNDED ? "" : range.high());
            case Sort sort -> sort.orders() + (sort.limit() == PlanNode.UNBOUNDED ? "" : ", first " + sort.limit());
            case Reduce reduce -> formatName(reduce.reduction());
            case SetProperty write -> write.key();
            default -> "";
        };
    }

    private static String describeExpansion(Expand expand) {
        Bound bound = expand.bound();
        return (expand.queries().size() > 1
                        ? "BOTH"
                        : expand.getQuery().direction().name())
                + "," + describeQuery(expand.getQuery())
                + (expand.includesTies() ? " with ties" : "")
                + (expand.endConditions().isEmpty() ? "" : " of known pairs")
                + (bound == null ? "" : " per vertex " + bound.key() + " " + bound.comparison());
    }

    private static String describeFilter(ElementFilter filter) {
        return describePushdown(filter.labels(), filter.filters(), null, PlanNode.UNBOUNDED) + describeResidual(filter);
    }

    private static String describeResidual(ElementFilter filter) {
        return (filter.testsIds() ? ", tests id" : "")
                + (filter.keyTests().isEmpty()
                        ? ""
                        : ", tests " + filter.getResidual().getTestedKeys().keys());
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static String describeCorrelations(List<PlanNode.Correlation> correlations) {
        return correlations.stream()
                .map(correlation -> " per row " + Objects.requireNonNullElse(correlation.key(), "id") + " "
                        + formatName(correlation.operator()))
                .collect(Collectors.joining());
    }
}
