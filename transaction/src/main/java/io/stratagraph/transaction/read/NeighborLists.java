package io.stratagraph.transaction.read;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.query.AdjacencyPage;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The first page of neighbors of each vertex of a read, as ranges of one {@link IdList}. Only {@link #get} creates objects. */
public final class NeighborLists extends ResultColumn<Page<ElementId>> {
    private static final int TYPICAL_LIST_SIZE = 8;
    private static final int MAX_INITIAL_CAPACITY = 4096;

    private final IdList vertices;
    private final ListReader<ElementId> listReader;

    /** List {@code i} has the ids from {@code bounds[2 * i]} to {@code bounds[2 * i + 1] - 1}. */
    private final int[] bounds;

    private IdList ids;

    /** The pages that were asked for, and all that have a successor. */
    private @Nullable Page<ElementId> @Nullable [] pages;

    private boolean hasSuccessors;

    NeighborLists(IdList vertices, ListReader<ElementId> listReader) {
        this.vertices = vertices;
        this.listReader = listReader;
        this.bounds = new int[2 * vertices.size()];
        this.ids = new IdList(Math.min(
                MAX_INITIAL_CAPACITY,
                vertices.size() * Math.min(TYPICAL_LIST_SIZE, listReader.query().limit())));
    }

    /** Returns the ids of all lists, in the order in which the lists were set. */
    public IdList getIds() {
        return ids;
    }

    /** Makes the ids from index {@code start} of {@link #getIds} on the whole list at {@code index}. */
    public void endList(int index, int start) {
        bounds[2 * index] = start;
        bounds[2 * index + 1] = ids.size();
    }

    /** Returns the index in {@link #getIds} of the first id of the list at {@code index}. */
    public int getStart(int index) {
        return bounds[2 * index];
    }

    public int getEnd(int index) {
        return bounds[2 * index + 1];
    }

    /** Returns whether any list has a further page. */
    public boolean hasSuccessors() {
        return hasSuccessors;
    }

    @Override
    public void readValue(int index, ByteReader reader) {
        int start = ids.size();
        byte[] cursor = AdjacencyPage.readNeighbors(reader, ids);
        endList(index, start);
        if (cursor != null) {
            createPage(index, listReader.createContinuation(vertices.get(index), cursor));
        }
    }

    @Override
    boolean tryPostponeValue(int index) {
        createPage(index, listReader.createContinuation(vertices.get(index), null));
        return true;
    }

    @Override
    void discardValues() {
        ids = new IdList(0);
        pages = null;
    }

    @Override
    public Page<ElementId> get(int index) {
        Page<ElementId> page = pages == null ? null : pages[index];
        return page == null ? createPage(index, null) : page;
    }

    @Override
    public int size() {
        return bounds.length / 2;
    }

    @SuppressWarnings("unchecked")
    private Page<ElementId> createPage(int index, @Nullable Supplier<CompletableFuture<Page<ElementId>>> continuation) {
        ElementId[] items = new ElementId[getEnd(index) - getStart(index)];
        for (int offset = 0; offset < items.length; offset++) {
            items[offset] = ids.get(getStart(index) + offset);
        }
        Page<ElementId> page = new Page<>(Arrays.asList(items), continuation);
        pages = pages == null ? (Page<ElementId>[]) new Page<?>[size()] : pages;
        pages[index] = page;
        hasSuccessors |= continuation != null;
        return page;
    }
}
