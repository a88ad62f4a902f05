package io.stratagraph.front.server.request;

import io.stratagraph.front.server.wire.GraphBinaryLiterals;
import io.stratagraph.front.server.wire.GraphBinaryLiterals.Literal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A node of a radix tree over byte strings with gaps, each of which matches any one literal of its type. A match takes one
 * comparison per run of constant bytes. It prefers a gap, and backtracks, so it visits each node at most once.
 */
final class TemplateTrie<V> {
    private byte[] prefix;

    /** The nodes that can follow {@code prefix} directly. Their prefixes have distinct first bytes. */
    private List<TemplateTrie<V>> children = new ArrayList<>(0);

    /** The node that can follow {@code prefix} after a gap. The prefix ends with the code of {@code gapType}. */
    private @Nullable TemplateTrie<V> afterGap;

    private DataType gapType = DataType.UNSPECIFIED_NULL;

    /** The value of the string that ends with {@code prefix}. */
    private @Nullable V value;

    TemplateTrie() {
        this(new byte[0]);
    }

    private TemplateTrie(byte[] prefix) {
        this.prefix = prefix;
    }

    /** Sets the value of the {@code bytes} in [start, end) with a gap at each of {@code gaps}, which are in order. */
    void put(byte[] bytes, int start, int end, List<Literal> gaps, V newValue) {
        TemplateTrie<V> node = this;
        int position = start;
        for (Literal gap : gaps) {
            node = node.addRun(bytes, position, gap.start());
            node.gapType = gap.type();
            node.afterGap = node.afterGap == null ? new TemplateTrie<>() : node.afterGap;
            node = node.afterGap;
            position = gap.end();
        }
        node.addRun(bytes, position, end).value = newValue;
    }

    /** Returns the value of the {@code bytes} in [start, end), or null. It appends the literals in the gaps to {@code gapValues}. */
    @Nullable
    V find(byte[] bytes, int start, int end, GraphBinaryLiterals.Reader reader, List<Object> gapValues) {
        TemplateTrie<V> node = this;
        for (int position = start; node != null; node = node.findChild(bytes[position])) {
            int length = node.prefix.length;
            if (length > end - position || !Arrays.equals(node.prefix, 0, length, bytes, position, position + length)) {
                return null;
            }
            position += length;
            if (position == end) {
                return node.value;
            }
            Object literal = node.afterGap == null ? null : reader.tryReadLiteral(node.gapType, position);
            if (node.afterGap != null && literal != null) {
                gapValues.add(literal);
                V found = node.afterGap.find(bytes, reader.getPosition(), end, reader, gapValues);
                if (found != null) {
                    return found;
                }
                gapValues.removeLast();
            }
        }
        return null;
    }

    private @Nullable TemplateTrie<V> findChild(byte firstByte) {
        for (int index = 0; index < children.size(); index++) {
            if (children.get(index).prefix[0] == firstByte) {
                return children.get(index);
            }
        }
        return null;
    }

    /** Returns the node at which the {@code bytes} in [start, end) end, counting from the start of this node's prefix. */
    private TemplateTrie<V> addRun(byte[] bytes, int start, int end) {
        if (children.isEmpty() && afterGap == null && value == null && prefix.length == 0) {
            prefix = Arrays.copyOfRange(bytes, start, end);
            return this;
        }
        int mismatch = Arrays.mismatch(prefix, 0, prefix.length, bytes, start, end);
        if (mismatch >= 0 && mismatch < prefix.length) {
            splitPrefix(mismatch);
        }
        int position = start + prefix.length;
        if (position == end) {
            return this;
        }
        TemplateTrie<V> child = findChild(bytes[position]);
        if (child == null) {
            child = new TemplateTrie<>();
            children.add(child);
        }
        return child.addRun(bytes, position, end);
    }

    private void splitPrefix(int length) {
        TemplateTrie<V> suffix = new TemplateTrie<>(Arrays.copyOfRange(prefix, length, prefix.length));
        suffix.children = children;
        suffix.afterGap = afterGap;
        suffix.gapType = gapType;
        suffix.value = value;
        prefix = Arrays.copyOf(prefix, length);
        children = new ArrayList<>(List.of(suffix));
        afterGap = null;
        value = null;
    }
}
