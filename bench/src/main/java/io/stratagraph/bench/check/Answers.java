package io.stratagraph.bench.check;

import io.stratagraph.bench.data.Dataset;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the results of a request to the expected types. Any other shape is a wrong answer. */
public final class Answers {
    private Answers() {}

    public static long getSingleLong(List<?> results) {
        return toLong(getSingleResult(results));
    }

    static Object getSingleResult(List<?> results) {
        requireWithin("result count", results.size(), 1, 1);
        return results.getFirst();
    }

    static long toLong(@Nullable Object value) {
        if (value instanceof Long number) {
            return number;
        }
        throw new WrongAnswerException("expected a Long, got " + value);
    }

    static Map<?, ?> toMap(Object value) {
        if (value instanceof Map<?, ?> map) {
            return map;
        }
        throw new WrongAnswerException("expected a Map, got " + value);
    }

    static int toVertex(Dataset dataset, @Nullable Object id) {
        int vertex = dataset.getSpec().idFormat().toVertex(id);
        if (vertex < 0) {
            throw new WrongAnswerException("id=%s is not an id of the generated graph".formatted(id));
        }
        return vertex;
    }

    static IntSet toDistinctVertices(Dataset dataset, List<?> ids) {
        IntSet vertices = new IntLinkedOpenHashSet(ids.size());
        for (Object id : ids) {
            if (!vertices.add(toVertex(dataset, id))) {
                throw new WrongAnswerException("id=%s is returned twice".formatted(id));
            }
        }
        return vertices;
    }

    public static void requireWithin(String name, long actual, long min, long max) {
        if (actual < min || actual > max) {
            throw new WrongAnswerException("%s is %d, expected %d to %d".formatted(name, actual, min, max));
        }
    }

    static WrongAnswerException createVertexError(Dataset dataset, int vertex, String problem) {
        return new WrongAnswerException("id=%s %s".formatted(dataset.getId(vertex), problem));
    }
}
