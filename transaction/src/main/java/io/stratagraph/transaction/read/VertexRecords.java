package io.stratagraph.transaction.read;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.VertexResults;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The record of each vertex of a read, or null if it is absent or does not match. */
public final class VertexRecords extends DecodedValues<@Nullable VertexRecord> {
    /** Stands for a postponed key. No stored vertex has an empty label. */
    static final VertexRecord UNREAD_VERTEX = new VertexRecord(ElementId.of(0), "", Map.of());

    private final IdList ids;
    private final @Nullable FrontFilters filters;
    private final boolean mayPostpone;

    /** A step that reads one key uses its value, so keeping that encoded would only add a copy. */
    private final boolean hasOneKey;

    VertexRecords(IdList ids, VertexQuery query, @Nullable FrontFilters filters, boolean mayPostpone) {
        super(ids.size());
        this.ids = ids;
        this.filters = filters;
        this.mayPostpone = mayPostpone;
        this.hasOneKey = query.propertyKeys() != null && query.propertyKeys().size() == 1;
    }

    /** Sets the result that a storage node would return for the read's operation. */
    public void setRecord(int index, @Nullable VertexRecord record) {
        setValue(index, filters == null ? record : filters.filterRecord(record));
    }

    @Override
    public void readValue(int index, ByteReader reader) {
        ElementId id = ids.get(index);
        setRecord(index, hasOneKey ? VertexResults.decodeRecord(reader, id) : VertexResults.readRecord(reader, id));
    }

    @Override
    boolean tryPostponeValue(int index) {
        if (mayPostpone) {
            setValue(index, UNREAD_VERTEX);
        }
        return mayPostpone;
    }
}
