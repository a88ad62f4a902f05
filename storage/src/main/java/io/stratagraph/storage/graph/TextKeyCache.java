package io.stratagraph.storage.graph;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Words;
import io.stratagraph.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The index keys of the texts that the next log entry writes or replaces. Splitting 1 MB into words can take longer than an election
 * timeout, so that is done on another thread before the entry is applied. No result depends on what is cached.
 */
public final class TextKeyCache {
    /** All {@code values} that one vertex has in the property of a text index. */
    record IndexedText(IndexDefinition index, List<Object> values) {}

    private final EventLoop loop;
    private final Function<List<Mutation>, List<IndexedText>> textSource;
    private Map<IndexedText, List<byte[]>> keysByText = Map.of();

    TextKeyCache(EventLoop loop, Function<List<Mutation>, List<IndexedText>> textSource) {
        this.loop = loop;
        this.textSource = textSource;
    }

    /** Returns whether applying {@code mutations}, whose rows are loaded, splits more than {@code maxCost} ASCII characters' worth. */
    public boolean exceedsApplyCost(List<Mutation> mutations, int maxCost) {
        return exceedsCost(textSource.apply(mutations), maxCost);
    }

    /** Replaces the cached keys by those that applying {@code mutations} needs. Their rows must be loaded. */
    public CompletableFuture<Void> loadKeys(List<Mutation> mutations) {
        List<IndexedText> texts = textSource.apply(mutations);
        return loop.runInBackground(() -> {
                    Map<IndexedText, List<byte[]>> keys = new HashMap<>();
                    texts.forEach(text -> keys.computeIfAbsent(text, _ -> text.index.encodeKeys(text.values)));
                    return keys;
                })
                .thenAccept(keys -> keysByText = keys);
    }

    public void clearKeys() {
        keysByText = Map.of();
    }

    /** Returns the result of {@link IndexDefinition#encodeKeys}. */
    List<byte[]> getKeys(IndexDefinition index, List<Object> values) {
        List<byte[]> keys = keysByText.isEmpty() ? null : keysByText.get(new IndexedText(index, values));
        return keys == null ? index.encodeKeys(values) : keys;
    }

    static boolean exceedsCost(List<IndexedText> texts, int maxCost) {
        long cost = 0;
        for (IndexedText text : texts) {
            for (Object value : text.values) {
                if (value instanceof String string) {
                    cost += string.length() > maxCost ? string.length() : Words.estimateCost(string);
                    if (cost > maxCost) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
