package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.StratagraphException;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.IdentityTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FormatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SplitGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SplitLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SubstringGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SubstringLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.StringLocalStep;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.jspecify.annotations.Nullable;

/** Makes {@code split('')} and {@code substring()} keep surrogate pairs whole, and {@code format()} write ISO dates. */
final class TextRewriter {
    private static final Pattern PLACEHOLDER = Pattern.compile("(?<!%)%\\{(.*?)}");
    private static final String MODULATED_NAME = "_";

    private TextRewriter() {}

    static void rewriteStep(Step<?, ?> step) {
        switch (step) {
            case SplitGlobalStep<?, ?> split
            when "".equals(split.getSeparator()) -> mapText(step, "split()", TextRewriter::splitCodePoints);
            case SplitLocalStep<?, ?> split
            when "".equals(split.getSeparator()) -> mapItems(step, split.getStepName(), TextRewriter::splitCodePoints);
            case SubstringGlobalStep<?, ?> range ->
                mapText(step, "substring()", text -> getSubstring(text, range.getStart(), range.getEnd()));
            case SubstringLocalStep<?, ?> range ->
                mapItems(step, range.getStepName(), text -> getSubstring(text, range.getStart(), range.getEnd()));
            case FormatStep<?> format -> replaceFormat(format);
            default -> {}
        }
    }

    private static List<String> splitCodePoints(String text) {
        return text.isEmpty()
                ? List.of(text)
                : text.codePoints().mapToObj(Character::toString).toList();
    }

    private static String getSubstring(String text, int start, @Nullable Integer end) {
        int startIndex = resolveIndex(text, start);
        return text.substring(startIndex, end == null ? text.length() : Math.max(startIndex, resolveIndex(text, end)));
    }

    /** A negative {@code index} counts from the end, and one inside a surrogate pair moves behind the pair. */
    private static int resolveIndex(String text, int index) {
        int offset = Math.clamp(index < 0 ? text.length() + index : index, 0, text.length());
        return offset > 0 && Character.isSupplementaryCodePoint(text.codePointAt(offset - 1)) ? offset + 1 : offset;
    }

    private static void mapText(Step<?, ?> step, String stepName, Function<String, Object> function) {
        Steps.replaceStep(step, input -> switch (input.get()) {
            case null -> Collections.singletonList(null);
            case String text -> List.of(function.apply(text));
            case Object other ->
                throw StratagraphException.invalidRequest("The %s step can only take string as argument, not type=%s"
                        .formatted(stepName, other.getClass().getSimpleName()));
        });
    }

    private static void mapItems(Step<?, ?> step, String stepName, Function<String, Object> function) {
        Steps.replaceStep(step, new StringLocalStep<Object, Object>(step.getTraversal()) {
            @Override
            protected Object applyStringOperation(String item) {
                return function.apply(item);
            }

            @Override
            protected String getStepName() {
                return stepName;
            }

            @Override
            public String toString() {
                return step.toString();
            }
        });
    }

    /** Gives every placeholder a modulator of its own, because only a modulator's result can be converted. */
    private static void replaceFormat(FormatStep<?> step) {
        String template = String.valueOf(Steps.readArgument(step, "format"));
        FormatStep<Object> replacement = new FormatStep<>(
                step.getTraversal(), PLACEHOLDER.matcher(template).replaceAll("%{" + MODULATED_NAME + "}"));
        List<? extends Traversal.Admin<?, ?>> modulators =
                step.getLocalChildren().isEmpty() ? List.of(new IdentityTraversal<>()) : step.getLocalChildren();
        int modulatorIndex = 0;
        for (MatchResult placeholder : PLACEHOLDER.matcher(template).results().toList()) {
            String name = placeholder.group(1);
            Traversal.Admin<?, ?> source = name.equals(MODULATED_NAME)
                    ? modulators.get(modulatorIndex++ % modulators.size())
                    : createLookup(step, name);
            replacement.modulateBy(new MappedModulator(source, ConversionRewriter::convertDates));
        }
        Steps.replaceStep(step, replacement);
    }

    private static Traversal.Admin<?, ?> createLookup(FormatStep<?> step, String name) {
        Traversal.Admin<?, ?> lookup = __.identity().asAdmin();
        Steps.replaceStep(lookup.getStartStep(), input -> Collections.singletonList(findValue(step, name, input)));
        return lookup;
    }

    private static @Nullable Object findValue(FormatStep<?> step, String name, Traverser.Admin<Object> input) {
        Property<?> property = input.get() instanceof Element element ? element.property(name) : Property.empty();
        return property.isPresent() ? property.value() : step.getNullableScopeValue(Pop.last, name, input);
    }
}
