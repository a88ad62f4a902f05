package io.stratagraph.bench.stress;

import io.stratagraph.bench.shapes.QueryShape;
import io.stratagraph.bench.stress.StressRequest.Delivery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Draws requests from the templates of {@code requests.txt}. The sequence depends only on {@code random}. */
record RequestGenerator(StressGraph graph, List<QueryShape> templates, Duration maxTimeout, RandomGenerator random) {
    private static final Pattern SIZE = Pattern.compile("\\{(\\d+)}");
    private static final Pattern REPETITION = Pattern.compile("<<(.+?)>>(\\d+)");
    private static final Pattern TRAVERSAL_SOURCE = Pattern.compile("\\bg\\.");

    /** The executor runs no traversal with a strategy, and this one changes no result. */
    static final String FALLBACK_SOURCE = "g.withStrategies(ReservedKeysVerificationStrategy).";

    /** TinkerPop's parser, which makes the bytecode, recurses once per step. */
    private static final int MAX_BYTECODE_SCRIPT_LENGTH = 2_000;

    StressRequest generateRequest() {
        QueryShape template = templates.get(random.nextInt(templates.size()));
        String script = SIZE.matcher(template.script())
                .replaceAll(size -> String.valueOf(StressGraph.drawSize(random, Integer.parseInt(size.group(1)))));
        script = REPETITION.matcher(script).replaceAll(text -> text.group(1).repeat(Integer.parseInt(text.group(2))));
        if (random.nextInt(3) == 0) {
            script = TRAVERSAL_SOURCE.matcher(script).replaceFirst(FALLBACK_SOURCE);
        }
        Map<String, Object> bindings = new TreeMap<>();
        Pattern.compile("(?<![\\w'])\\w+")
                .matcher(template.script())
                .results()
                .forEach(word -> bindings.computeIfAbsent(word.group(), name -> graph.createBinding(name, random)));
        Duration timeout = random.nextInt(8) == 0 ? maxTimeout : maxTimeout.dividedBy(random.nextInt(4, 30));
        return new StressRequest(template.name(), script, bindings, drawDelivery(script), timeout);
    }

    private Delivery drawDelivery(String script) {
        Delivery delivery = Delivery.values()[random.nextInt(Delivery.values().length)];
        boolean hasBytecode = script.length() <= MAX_BYTECODE_SCRIPT_LENGTH && !script.contains(";");
        return delivery == Delivery.BYTECODE && !hasBytecode ? Delivery.SCRIPT : delivery;
    }
}
