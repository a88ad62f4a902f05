package io.stratagraph.front.server.request;

import io.stratagraph.front.server.wire.Literal;
import io.stratagraph.front.server.wire.LiteralReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node of a radix tree over byte strings with gaps, each of which matches any one literal of its form. A match takes one
 * comparison per run of constant bytes. It prefers a gap, and backtracks, so it visits each node at most once.
 */
final class TemplateTrie<V> {
    private record Gap<V>(Literal.Form form, TemplateTrie<V> successor) {}

    private byte[] prefix;

    /** The nodes that can follow {@code prefix} directly. Their prefixes have distinct first bytes. */
    private ArrayList<TemplateTrie<V>> children = new ArrayList<>(0);

    /** The nodes that can follow {@code prefix} after a gap. The forms of those gaps are distinct. */
    private ArrayList<Gap<V>> gaps = new ArrayList<>(0);

    /** The value of the string that ends with {@code prefix}. */
    private @Nullable V value;

    TemplateTrie() {
        this(new byte[0]);
    }

    private TemplateTrie(byte[] prefix) {
        this.prefix = prefix;
    }

    /** Sets the value of the {@code bytes} in [start, end) with a gap at each of {@code literals}, which are in order. */
    void put(byte[] bytes, int start, int end, List<Literal> literals, V newValue) {
        TemplateTrie<V> node = this;
        int position = start;
        for (Literal gap : literals) {
            node = node.addRun(bytes, position, gap.start()).addGap(gap.form());
            position = gap.end();
        }
        node.addRun(bytes, position, end).value = newValue;
    }

    /** Returns the value of the {@code bytes} in [start, end), or null. It appends the literals in the gaps to {@code gapValues}. */
    @Nullable
    V find(byte[] bytes, int start, int end, LiteralReader reader, List<Object> gapValues) {
        TemplateTrie<V> node = this;
        for (int position = start; node != null; node = position < end ? node.findChild(bytes[position]) : null) {
            int length = node.prefix.length;
            if (length > end - position || !Arrays.equals(node.prefix, 0, length, bytes, position, position + length)) {
                return null;
            }
            position += length;
            if (position == end && node.value != null) {
                return node.value;
            }
            for (int index = 0; index < node.gaps.size(); index++) {
                Gap<V> gap = node.gaps.get(index);
                Object literal = reader.tryReadLiteral(gap.form, position);
                if (literal != null) {
                    gapValues.add(literal);
                    V found = gap.successor.find(bytes, reader.getPosition(), end, reader, gapValues);
                    if (found != null) {
                        return found;
                    }
                    gapValues.removeLast();
                }
            }
        }
        return null;
    }

    /** Returns the node that follows a gap of {@code form}. */
    private TemplateTrie<V> addGap(Literal.Form form) {
        for (Gap<V> gap : gaps) {
            if (gap.form.equals(form)) {
                return gap.successor;
            }
        }
        gaps.add(new Gap<>(form, new TemplateTrie<>()));
        return gaps.getLast().successor;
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
        if (children.isEmpty() && gaps.isEmpty() && value == null && prefix.length == 0) {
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
        suffix.gaps = gaps;
        suffix.value = value;
        prefix = Arrays.copyOf(prefix, length);
        children = new ArrayList<>(List.of(suffix));
        gaps = new ArrayList<>(0);
        value = null;
    }
}
