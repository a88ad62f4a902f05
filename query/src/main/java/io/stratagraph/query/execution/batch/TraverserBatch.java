package io.stratagraph.query.execution.batch;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Traversers as columns. Only the values are always present; another column exists from its first entry that is not the
 * default. The producer appends rows, and nobody changes a batch after it has been passed on.
 */
public final class TraverserBatch {
    /** The size at which an operator that multiplies rows passes its output on. */
    public static final int MAX_SIZE = 4096;

    private static final @Nullable Object[] NO_VALUES = {};

    /**
     * A vertex stays an {@link ElementId} until a step asks for it as a value; moves, tests and counts do not. With {@code ids}, the
     * array is empty until its first use, and null stands for the row's id.
     */
    private @Nullable Object[] values;

    /** The vertex of every row, or null. A batch that has this column takes no further row. */
    private @Nullable IdList ids;
    /** The input of the enclosing child plan from which each row descends; 0 by default. */
    private int @Nullable [] invocations;
    /** The number of equal traversers that each row stands for; 1 by default. */
    private long @Nullable [] bulks;

    private @Nullable PathNode @Nullable [] paths;
    private @Nullable Object @Nullable [] sacks;
    private int size;

    public TraverserBatch(int capacity) {
        values = capacity == 0 ? NO_VALUES : new Object[capacity];
    }

    public static TraverserBatch of(Row row) {
        TraverserBatch batch = new TraverserBatch(1);
        batch.addRow(row);
        return batch;
    }

    /** Returns one traverser of invocation 0 at each of {@code ids}, which must not change afterwards. */
    public static TraverserBatch ofIds(IdList ids) {
        TraverserBatch batch = new TraverserBatch(0);
        batch.ids = ids;
        batch.size = ids.size();
        return batch;
    }

    /**
     * Returns the results of a step to {@code ids} from this batch, which must have no paths.
     *
     * @param sourceRows has the index of the row from which each result descends. It may be null if this batch {@link #hasOnlyValues}
     */
    public TraverserBatch moveToIds(IdList newIds, int @Nullable [] sourceRows) {
        TraverserBatch output = ofIds(newIds);
        if (sourceRows != null) {
            output.gatherHistory(this, sourceRows);
        }
        return output;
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
        if (getStoredValue(index) instanceof ElementId id) {
            values[index] = new VertexValue(id);
        }
        return values[index];
    }

    /** Returns the id of the row's value, or null if that is not a vertex. */
    public @Nullable ElementId findVertexId(int index) {
        Object value = getStoredValue(index);
        return value instanceof ElementId id ? id : value instanceof VertexValue vertex ? vertex.getId() : null;
    }

    /** Returns the ids of all values, or null if one is not a vertex. The caller must not change them. */
    public @Nullable IdList findVertexIds() {
        if (ids != null || (size > 0 && findVertexId(0) == null)) {
            return ids;
        }
        IdList found = new IdList(size);
        for (int index = 0; index < size; index++) {
            ElementId id = findVertexId(index);
            if (id == null) {
                return null;
            }
            found.add(id);
        }
        return found;
    }

    /** Returns the ids of the rows if all are vertices that no step has asked for as values, or else null. */
    public @Nullable IdList findBareIds() {
        return values.length == 0 ? ids : null;
    }

    public boolean isVertex(int index) {
        return ids != null || findVertexId(index) != null;
    }

    public boolean hasPaths() {
        return paths != null;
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
        addRow(source.getStoredValue(index), invocation, bulk, source.getPath(index), source.getSack(index));
    }

    /** Adds the results of a step from row {@code index} of {@code source} to the {@code items} in [start, end). */
    public void addMoves(TraverserBatch source, int index, List<?> items, int start, int end) {
        if (start >= end) {
            return;
        }
        int firstRow = size;
        int newSize = size + end - start;
        if (values.length < newSize) {
            growColumns(Math.max(2 * size, newSize));
        }
        PathNode path = source.getPath(index);
        setHistory(
                firstRow,
                values.length,
                source.getInvocation(index),
                source.getBulk(index),
                path,
                source.getSack(index));
        if (path == null) {
            for (int row = firstRow; row < newSize; row++) {
                values[row] = items.get(start + row - firstRow);
            }
        } else {
            @Nullable PathNode[] pathColumn = Objects.requireNonNull(paths);
            for (int row = firstRow; row < newSize; row++) {
                Object item = items.get(start + row - firstRow);
                Object value = item instanceof ElementId id ? new VertexValue(id) : item;
                values[row] = value;
                pathColumn[row] = path.moveTo(value);
            }
        }
        repeatHistory(firstRow, newSize);
        size = newSize;
    }

    /** Copies the invocation, bulk and sack of {@code firstRow} to the later rows below {@code endRow}. */
    private void repeatHistory(int firstRow, int endRow) {
        if (invocations != null) {
            Arrays.fill(invocations, firstRow + 1, endRow, invocations[firstRow]);
        }
        if (bulks != null) {
            Arrays.fill(bulks, firstRow + 1, endRow, bulks[firstRow]);
        }
        if (sacks != null) {
            Arrays.fill(sacks, firstRow + 1, endRow, sacks[firstRow]);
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
        if (size >= values.length) {
            growColumns(2 * size + 4);
        }
        values[size] = value;
        setHistory(size, values.length, invocation, bulk, path, sack);
        size++;
    }

    /** The rows must be set in order. {@code capacity} is the length of a new column. */
    private void setHistory(
            int index, int capacity, int invocation, long bulk, @Nullable PathNode path, @Nullable Object sack) {
        if (invocation != 0) {
            invocations = invocations == null ? new int[capacity] : invocations;
            invocations[index] = invocation;
        }
        if (bulks == null && bulk != 1) {
            bulks = new long[capacity];
            Arrays.fill(bulks, 0, index, 1);
        }
        if (bulks != null) {
            bulks[index] = bulk;
        }
        if (path != null) {
            paths = paths == null ? new PathNode[capacity] : paths;
            paths[index] = path;
        }
        if (sack != null) {
            sacks = sacks == null ? new Object[capacity] : sacks;
            sacks[index] = sack;
        }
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
        inputs.values = getValues();
        inputs.ids = ids;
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
        int[] rows = new int[size - 1];
        Arrays.setAll(rows, index -> index);
        int rowCount = passedCount;
        for (int index = passedCount + 1; index < size; index++) {
            if (test.test(index)) {
                rows[rowCount++] = index;
            }
        }
        return selectRows(rows, rowCount);
    }

    /** Returns the rows in [{@code start}, {@code end}). */
    public TraverserBatch sliceRows(int start, int end) {
        if (ids != null && values.length == 0 && hasOnlyValues()) {
            return ofIds(ids.selectRange(start, end));
        }
        int[] rows = new int[end - start];
        Arrays.setAll(rows, index -> start + index);
        return selectRows(rows, rows.length);
    }

    /** Returns the rows whose indexes are the first {@code rowCount} of {@code rows}. */
    public TraverserBatch selectRows(int[] rows, int rowCount) {
        TraverserBatch output = new TraverserBatch(values.length == 0 ? 0 : rowCount);
        output.size = rowCount;
        for (int index = 0; index < output.values.length; index++) {
            output.values[index] = values[rows[index]];
        }
        if (ids != null) {
            output.ids = new IdList(rowCount);
            for (int index = 0; index < rowCount; index++) {
                output.ids.addId(ids, rows[index]);
            }
        }
        output.gatherHistory(this, rows);
        return output;
    }

    /** Sets all columns but the values to those of {@code source} at {@code rows}. */
    private void gatherHistory(TraverserBatch source, int[] rows) {
        if (source.hasOnlyValues()) {
            return;
        }
        for (int index = 0; index < size; index++) {
            int row = rows[index];
            setHistory(
                    index,
                    size,
                    source.getInvocation(row),
                    source.getBulk(row),
                    source.getPath(row),
                    source.getSack(row));
        }
    }

    /** Returns whether every row is one traverser of invocation 0, without a path or a sack. */
    public boolean hasOnlyValues() {
        return invocations == null && bulks == null && paths == null && sacks == null;
    }

    private @Nullable Object[] getValues() {
        if (values.length < size) {
            values = new Object[size];
        }
        return values;
    }

    /** Returns the value, or the id of a vertex that is no value yet. */
    private @Nullable Object getStoredValue(int index) {
        if (ids != null && getValues()[index] == null) {
            values[index] = ids.get(index);
        }
        return values[index];
    }

    private void growColumns(int capacity) {
        if (ids != null) {
            throw new IllegalStateException("Cannot add a row to a column of ids with size=" + size);
        }
        values = Arrays.copyOf(values, capacity);
        invocations = invocations == null ? null : Arrays.copyOf(invocations, capacity);
        bulks = bulks == null ? null : Arrays.copyOf(bulks, capacity);
        paths = paths == null ? null : Arrays.copyOf(paths, capacity);
        sacks = sacks == null ? null : Arrays.copyOf(sacks, capacity);
    }
}
