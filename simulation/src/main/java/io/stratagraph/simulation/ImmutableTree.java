package io.stratagraph.simulation;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.WriteBatch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A persistent treap over byte keys. A change copies one path, so snapshots and crash states cost nothing to keep. */
final class ImmutableTree implements KeyValueSnapshot {
    static final ImmutableTree EMPTY = new ImmutableTree(null);

    private record Node(
            byte[] key,
            byte[] value,
            int priority,
            @Nullable Node left,
            @Nullable Node right) {
        Node withChildren(@Nullable Node newLeft, @Nullable Node newRight) {
            return new Node(key, value, priority, newLeft, newRight);
        }
    }

    private final @Nullable Node root;

    private ImmutableTree(@Nullable Node root) {
        this.root = root;
    }

    ImmutableTree apply(WriteBatch batch) {
        Node node = root;
        for (WriteBatch.Operation operation : batch.getOperations()) {
            node = switch (operation) {
                case WriteBatch.Put(byte[] key, byte[] value) -> insertEntry(node, key, value);
                case WriteBatch.Delete(byte[] key) -> removeRange(node, key, Arrays.copyOf(key, key.length + 1));
                case WriteBatch.DeleteRange(byte[] fromKey, byte[] toKey) -> removeRange(node, fromKey, toKey);
            };
        }
        return new ImmutableTree(node);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        Node node = root;
        while (node != null) {
            int order = Arrays.compareUnsigned(key, node.key);
            if (order == 0) {
                return node.value;
            }
            node = order < 0 ? node.left : node.right;
        }
        return null;
    }

    @Override
    public KeyValueIterator scan(byte[] fromKey, byte[] toKey) {
        return new Cursor(fromKey, toKey, false);
    }

    @Override
    public KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey) {
        return new Cursor(fromKey, toKey, true);
    }

    @Override
    public void close() {}

    private static Node insertEntry(@Nullable Node node, byte[] key, byte[] value) {
        if (node == null) {
            int priority = (int) ((Arrays.hashCode(key) * 0x9E3779B97F4A7C15L) >>> 32);
            return new Node(key, value, priority, null, null);
        }
        int order = Arrays.compareUnsigned(key, node.key);
        if (order == 0) {
            return new Node(key, value, node.priority, node.left, node.right);
        }
        if (order < 0) {
            Node child = insertEntry(node.left, key, value);
            return child.priority > node.priority
                    ? child.withChildren(child.left, node.withChildren(child.right, node.right))
                    : node.withChildren(child, node.right);
        }
        Node child = insertEntry(node.right, key, value);
        return child.priority > node.priority
                ? child.withChildren(node.withChildren(node.left, child.left), child.right)
                : node.withChildren(node.left, child);
    }

    private static @Nullable Node removeRange(@Nullable Node node, byte[] fromKey, byte[] toKey) {
        if (node == null) {
            return null;
        }
        if (Arrays.compareUnsigned(node.key, fromKey) < 0) {
            return node.withChildren(node.left, removeRange(node.right, fromKey, toKey));
        }
        if (Arrays.compareUnsigned(node.key, toKey) >= 0) {
            return node.withChildren(removeRange(node.left, fromKey, toKey), node.right);
        }
        return mergeSubtrees(removeRange(node.left, fromKey, toKey), removeRange(node.right, fromKey, toKey));
    }

    private static @Nullable Node mergeSubtrees(@Nullable Node lower, @Nullable Node upper) {
        if (lower == null || upper == null) {
            return lower == null ? upper : lower;
        }
        return lower.priority > upper.priority
                ? lower.withChildren(lower.left, mergeSubtrees(lower.right, upper))
                : upper.withChildren(mergeSubtrees(lower, upper.left), upper.right);
    }

    /** Keeps on a stack the ancestors that the traversal has not yet returned. */
    private final class Cursor implements KeyValueIterator {
        private final ArrayDeque<Node> stack = new ArrayDeque<>();
        private final byte[] fromKey;
        private final byte[] toKey;
        private final boolean isReverse;
        private @Nullable Node current;

        Cursor(byte[] fromKey, byte[] toKey, boolean isReverse) {
            this.fromKey = fromKey.clone();
            this.toKey = toKey.clone();
            this.isReverse = isReverse;
            descendTo(root, isReverse ? toKey : fromKey);
        }

        @Override
        public boolean next() {
            Node node = stack.poll();
            if (node == null) {
                current = null;
                return false;
            }
            descendTo(isReverse ? node.left : node.right, node.key);
            boolean isBelowEnd = Arrays.compareUnsigned(node.key, toKey) < 0;
            if (isReverse && !isBelowEnd) {
                return next();
            }
            if (isBelowEnd && Arrays.compareUnsigned(node.key, fromKey) >= 0) {
                current = node;
                return true;
            }
            stack.clear();
            current = null;
            return false;
        }

        @Override
        public void seek(byte[] key) {
            stack.clear();
            descendTo(root, key);
        }

        @Override
        public byte[] getKey() {
            return Objects.requireNonNull(current, "The iterator has no current entry").key;
        }

        @Override
        public byte[] getValue() {
            return Objects.requireNonNull(current, "The iterator has no current entry").value;
        }

        @Override
        public void close() {
            stack.clear();
            current = null;
        }

        private void descendTo(@Nullable Node subtree, byte[] startKey) {
            Node node = subtree;
            while (node != null) {
                int order = Arrays.compareUnsigned(node.key, startKey);
                boolean isAhead = isReverse ? order <= 0 : order >= 0;
                if (isAhead) {
                    stack.push(node);
                }
                node = isAhead == isReverse ? node.right : node.left;
            }
        }
    }
}
