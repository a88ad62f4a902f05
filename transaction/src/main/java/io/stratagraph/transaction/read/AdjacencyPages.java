package io.stratagraph.transaction.read;

import io.stratagraph.model.IdList;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.query.AdjacencyPage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of the list at each vertex of a read. */
public final class AdjacencyPages<T> extends DecodedValues<Page<T>> {
    private final IdList ids;
    private final ListReader<T> listReader;
    private final byte @Nullable [] startCursor;

    AdjacencyPages(IdList ids, ListReader<T> listReader, byte @Nullable [] startCursor) {
        super(ids.size());
        this.ids = ids;
        this.listReader = listReader;
        this.startCursor = startCursor;
    }

    /** Sets the result that a storage node would return for the read's operation. */
    public void setPage(int index, AdjacencyPage page) {
        byte[] cursor = page.cursor();
        setValue(
                index,
                new Page<>(
                        listReader.itemsOf().apply(page),
                        cursor == null ? null : listReader.createContinuation(ids.get(index), cursor)));
    }

    @Override
    public void readValue(int index, ByteReader reader) {
        setPage(index, AdjacencyPage.read(reader));
    }

    @Override
    boolean tryPostponeValue(int index) {
        setValue(index, new Page<>(List.of(), listReader.createContinuation(ids.get(index), startCursor)));
        return true;
    }
}
