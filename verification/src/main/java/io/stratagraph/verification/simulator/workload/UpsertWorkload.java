package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Races upserts of devices by a property that is not unique, with and without an index, and drops them again (P6). */
record UpsertWorkload(Accounts accounts) implements Workload {
    private static final String UNINDEXED_KEY = "serial";
    private static final VertexQuery ALL_DEVICES = new VertexQuery(List.of(Accounts.DEVICE), List.of(), true, null);

    /** Equal numbers of several types. */
    private static final List<Object> VALUES = List.of(1L, 1, 1.0, 2L);

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(this::upsertDevice, this::upsertDevice, this::upsertDevice, UpsertWorkload::dropDevices);
    }

    static Operation dropDevices() {
        return Operation.write(
                "dropDevices",
                transaction -> transaction
                        .findVertices(ALL_DEVICES, null, Integer.MAX_VALUE)
                        .thenAccept(devices -> devices.forEach(device -> transaction.dropVertex(device.id()))));
    }

    private Operation upsertDevice() {
        String key = accounts.drawFrom(List.of(Accounts.FINGERPRINT, UNINDEXED_KEY));
        Object value = accounts.drawFrom(VALUES);
        Map<String, List<PropertyValue>> properties = Map.of(key, Accounts.toValues(value));
        VertexRecord device =
                new VertexRecord(ElementId.of("device" + accounts.allocateSerialNumber()), Accounts.DEVICE, properties);
        VertexQuery query =
                new VertexQuery(ALL_DEVICES.labels(), List.of(PropertyFilter.of(key, Operator.EQ, value)), true, null);
        return Operation.write("upsertDevice", transaction -> transaction.upsertVertex(query, device));
    }
}
