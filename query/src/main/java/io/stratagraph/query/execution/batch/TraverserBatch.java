package io.stratagraph.query.execution.batch;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Traversers as columns. Only the values are always present; another column exists from its first entry that is not the
 * default. The producer appends rows, and nobody changes a batch after it has been passed on.
 */
public final class TraverserBatch {
    /** The size at which an operator that multiplies rows passes its output on. */
    public static final int MAX_SIZE = 4096;

    /** A vertex stays an {@link ElementId} until a step asks for it as a value; moves, tests and counts do not. */
    private @Nullable Object[] values;
    /** The input of the enclosing child plan from which each row descends; 0 by default. */
    private int @Nullable [] invocations;
    /** The number of equal traversers that each row stands for; 1 by default. */
    private long @Nullable [] bulks;

    private @Nullable PathNode @Nullable [] paths;
    private @Nullable Object @Nullable [] sacks;
    private int size;

    public TraverserBatch(int capacity) {
        values = new Object[capacity];
    }

    public static TraverserBatch of(Row row) {
        TraverserBatch batch = new TraverserBatch(1);
        batch.addRow(row);
        return batch;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public boolean isFull() {
        return size >= MAX_SIZE;
    }

    public @Nullable Object getValue(int index) {
        if (values[index] instanceof ElementId id) {
            values[index] = new VertexValue(id);
        }
        return values[index];
    }

    /** Returns the id of the row's value, or null if that is not a vertex. */
    public @Nullable ElementId findVertexId(int index) {
        Object value = values[index];
        return value instanceof ElementId id ? id : value instanceof VertexValue vertex ? vertex.getId() : null;
    }

    /** Returns the ids of all values, or null if one is not a vertex. */
    public @Nullable List<ElementId> findVertexIds() {
        ElementId[] ids = new ElementId[size];
        for (int index = 0; index < size; index++) {
            ElementId id = findVertexId(index);
            if (id == null) {
                return null;
            }
            ids[index] = id;
        }
        return Arrays.asList(ids);
    }

    public int getInvocation(int index) {
        return invocations == null ? 0 : invocations[index];
    }

    /** Returns false if every row is one traverser. */
    public boolean hasBulks() {
        return bulks != null;
    }

    public long getBulk(int index) {
        return bulks == null ? 1 : bulks[index];
    }

    public @Nullable PathNode getPath(int index) {
        return paths == null ? null : paths[index];
    }

    public @Nullable Object getSack(int index) {
        return sacks == null ? null : sacks[index];
    }

    public Row getRow(int index) {
        return new Row(getValue(index), getInvocation(index), getBulk(index), getPath(index), getSack(index));
    }

    /** Returns the approximate heap size of the rows, for an operator that keeps them. */
    public long estimateBytes() {
        long byteCount = (long) size * (paths == null ? Long.BYTES : Row.OVERHEAD_BYTES) + Row.OVERHEAD_BYTES;
        for (int index = 0; index < size; index++) {
            byteCount += Values.estimateBytes(getValue(index));
        }
        return byteCount;
    }

    public void addRow(Row row) {
        addRow(row.value(), row.invocation(), row.bulk(), row.path(), row.sack());
    }

    /** Adds all rows of {@code source}, and returns this batch. */
    public TraverserBatch addCopies(TraverserBatch source) {
        for (int index = 0; index < source.size; index++) {
            addCopy(source, index);
        }
        return this;
    }

    public void addCopy(TraverserBatch source, int index) {
        addCopy(source, index, source.getInvocation(index), source.getBulk(index));
    }

    public void addCopy(TraverserBatch source, int index, int invocation, long bulk) {
        addRow(source.values[index], invocation, bulk, source.getPath(index), source.getSack(index));
    }

    /** Adds the results of a step from row {@code index} of {@code source} to the {@code items} in [start, end). */
    public void addMoves(TraverserBatch source, int index, List<?> items, int start, int end) {
        int invocation = source.getInvocation(index);
        long bulk = source.getBulk(index);
        PathNode path = source.getPath(index);
        Object sack = source.getSack(index);
        if (invocation == 0 && bulk == 1 && path == null && sack == null && hasOnlyValues()) {
            if (values.length - size < end - start) {
                growColumns(Math.max(2 * size, size + end - start));
            }
            for (int itemIndex = start; itemIndex < end; itemIndex++) {
                values[size++] = items.get(itemIndex);
            }
            return;
        }
        for (int itemIndex = start; itemIndex < end; itemIndex++) {
            Object item = items.get(itemIndex);
            if (path == null) {
                addRow(item, invocation, bulk, null, sack);
            } else {
                Object value = item instanceof ElementId id ? new VertexValue(id) : item;
                addRow(value, invocation, bulk, path.moveTo(value), sack);
            }
        }
    }

    /** Adds the result of a step from row {@code index} of {@code source} to {@code newValue}. */
    public void addMove(TraverserBatch source, int index, @Nullable Object newValue) {
        addMove(source, index, newValue, source.getBulk(index));
    }

    public void addMove(TraverserBatch source, int index, @Nullable Object newValue, long bulk) {
        PathNode path = source.getPath(index);
        addRow(
                newValue,
                source.getInvocation(index),
                bulk,
                path == null ? null : path.moveTo(newValue),
                source.getSack(index));
    }

    public void addRow(
            @Nullable Object value, int invocation, long bulk, @Nullable PathNode path, @Nullable Object sack) {
        if (size == values.length) {
            growColumns(2 * size + 4);
        }
        values[size] = value;
        if (invocation != 0) {
            invocations = invocations == null ? new int[values.length] : invocations;
            invocations[size] = invocation;
        }
        if (bulks == null && bulk != 1) {
            bulks = new long[values.length];
            Arrays.fill(bulks, 0, size, 1);
        }
        if (bulks != null) {
            bulks[size] = bulk;
        }
        if (path != null) {
            paths = paths == null ? new PathNode[values.length] : paths;
            paths[size] = path;
        }
        if (sack != null) {
            sacks = sacks == null ? new Object[values.length] : sacks;
            sacks[size] = sack;
        }
        size++;
    }

    /** Copies row {@code index} to the last of {@code batches}, or to a new one if that is full. */
    public void appendTo(ArrayDeque<TraverserBatch> batches, int index) {
        if (batches.isEmpty() || batches.getLast().isFull()) {
            batches.add(new TraverserBatch(size - index));
        }
        batches.getLast().addCopy(this, index);
    }

    /** Returns the rows as the input of a child plan: each is one traverser, and its index is its invocation. */
    public TraverserBatch splitIntoInvocations() {
        if (size == 1 && invocations == null && bulks == null) {
            return this;
        }
        TraverserBatch inputs = new TraverserBatch(0);
        inputs.values = values;
        inputs.paths = paths;
        inputs.sacks = sacks;
        inputs.size = size;
        inputs.invocations = new int[size];
        Arrays.setAll(inputs.invocations, index -> index);
        return inputs;
    }

    /** Returns the rows whose index satisfies {@code test}, which is called once for each, in order. */
    public TraverserBatch retainRows(IntPredicate test) {
        int passedCount = 0;
        while (passedCount < size && test.test(passedCount)) {
            passedCount++;
        }
        if (passedCount == size) {
            return this;
        }
        TraverserBatch output = new TraverserBatch(size - 1);
        if (hasOnlyValues()) {
            System.arraycopy(values, 0, output.values, 0, passedCount);
            output.size = passedCount;
            for (int index = passedCount + 1; index < size; index++) {
                if (test.test(index)) {
                    output.values[output.size++] = values[index];
                }
            }
            return output;
        }
        for (int index = 0; index < size; index++) {
            if (index < passedCount || (index > passedCount && test.test(index))) {
                output.addCopy(this, index);
            }
        }
        return output;
    }

    /** Returns whether every row is one traverser of invocation 0, without a path or a sack. */
    public boolean hasOnlyValues() {
        return invocations == null && bulks == null && paths == null && sacks == null;
    }

    private void growColumns(int capacity) {
        values = Arrays.copyOf(values, capacity);
        invocations = invocations == null ? null : Arrays.copyOf(invocations, capacity);
        bulks = bulks == null ? null : Arrays.copyOf(bulks, capacity);
        paths = paths == null ? null : Arrays.copyOf(paths, capacity);
        sacks = sacks == null ? null : Arrays.copyOf(sacks, capacity);
    }
}
