package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a request's body at one snapshot.
 *
 * <p>An attempt that writes also creates a <em>receipt</em>: a vertex whose id holds the attempt's number, in a
 * partition that it writes anyway. The receipts at the end of a run tell exactly which attempts committed.
 *
 * <p>A front server may run several contended requests in one transaction. Each then sees the writes of its
 * predecessor, and all commit under one version, in order.
 */
public final class Attempt {
    static final String RECEIPT_LABEL = "receipt";

    private final int number;
    private final Request request;
    private final long epoch;
    private final long snapshotTimestamp;
    private final Schema schema;
    private final @Nullable Attempt predecessor;
    /** A view of those of its transaction. */
    private final List<ElementId> assumedVertexIds;

    private final boolean isProvisional;
    private final List<Step> steps = new ArrayList<>();
    private final List<ElementId> createdVertexIds = new ArrayList<>();
    private boolean hasReceipt;
    private boolean lacksIndex;

    Attempt(
            int number,
            Request request,
            long epoch,
            long snapshotTimestamp,
            Schema schema,
            @Nullable Attempt predecessor,
            List<ElementId> assumedVertexIds,
            boolean isProvisional) {
        this.isProvisional = isProvisional;
        this.assumedVertexIds = assumedVertexIds;
        this.predecessor = predecessor;
        this.number = number;
        this.request = request;
        this.epoch = epoch;
        this.snapshotTimestamp = snapshotTimestamp;
        this.schema = schema;
    }

    /** Returns the attempt number in the id of a receipt. */
    static int parseReceipt(VertexRecord receipt) {
        String id = receipt.id().toString();
        return Integer.parseInt(id, 1, id.indexOf('-'), 10);
    }

    VertexRecord createReceipt(ElementId neighbor, SlotTable slots) {
        hasReceipt = true;
        int partition = slots.getPartition(neighbor.getSlot());
        for (int suffix = 0; ; suffix++) {
            ElementId id = ElementId.of("r" + number + "-" + suffix);
            if (slots.getPartition(id.getSlot()) == partition) {
                return new VertexRecord(id, RECEIPT_LABEL, Map.of());
            }
        }
    }

    void addStep(Step step) {
        steps.add(step);
    }

    void addSearchWithoutIndex(String label, String property) {
        lacksIndex = true;
        addStep(new Step(
                () -> "search without index=%s.%s".formatted(label, property), GraphModel::searchWithoutIndex));
    }

    void addCreatedVertex(ElementId id) {
        createdVertexIds.add(id);
    }

    /** Replays the steps up to the first write that must be refused, and returns the resulting state. */
    GraphModel replay(GraphModel state, Function<Step, Consumer<GraphModel>> replaySelector) {
        GraphModel result = hasReceipt || lacksIndex ? state.copy() : state;
        for (Step step : steps) {
            if (result.getRejection() != null) {
                break;
            }
            try {
                replaySelector.apply(step).accept(result);
            } catch (Violation e) {
                throw new Violation("%s: %s".formatted(step.description().get(), e.getMessage()));
            }
        }
        return result;
    }

    /** Replays the attempt on its snapshot, after its predecessors. */
    GraphModel replayAtSnapshot(GraphModel snapshot) {
        return replay(predecessor == null ? snapshot : predecessor.replayAtSnapshot(snapshot), Step::atSnapshot);
    }

    /** Returns whether an earlier attempt of its transaction must be refused, so that this one is not replayed. */
    boolean followsRejection(GraphModel snapshot) {
        return predecessor != null && predecessor.replayAtSnapshot(snapshot).getRejection() != null;
    }

    /** Returns whether the attempt took a vertex to exist that {@code snapshot} lacks. */
    boolean hasWrongAssumption(GraphModel snapshot) {
        return assumedVertexIds.stream().anyMatch(id -> snapshot.findVertex(id) == null);
    }

    /** Returns whether the attempt sees uncommitted writes of other requests. It then reads no snapshot, so all of its reads must hold at the commit. */
    boolean followsWriter() {
        return predecessor != null && predecessor.findLastWriter() != null;
    }

    /** Returns the first attempt of this one's transaction. */
    Attempt getFirstOfTransaction() {
        return predecessor == null ? this : predecessor.getFirstOfTransaction();
    }

    /** Returns the last attempt up to this one in its transaction that wrote, or null. */
    @Nullable
    Attempt findLastWriter() {
        return hasReceipt ? this : predecessor == null ? null : predecessor.findLastWriter();
    }

    public int getNumber() {
        return number;
    }

    Request getRequest() {
        return request;
    }

    long getEpoch() {
        return epoch;
    }

    long getSnapshotTimestamp() {
        return snapshotTimestamp;
    }

    Schema getSchema() {
        return schema;
    }

    boolean isProvisional() {
        return isProvisional;
    }

    boolean hasReceipt() {
        return hasReceipt;
    }

    boolean createsSameVertexAs(Attempt other) {
        return createdVertexIds.stream().anyMatch(other.createdVertexIds::contains);
    }

    @Override
    public String toString() {
        StringBuilder text =
                new StringBuilder("attempt=%d at snapshot=%d of %s".formatted(number, snapshotTimestamp, request));
        steps.forEach(step -> text.append("\n    ").append(step.description().get()));
        return predecessor == null ? text.toString() : text + "\n  in one transaction after " + predecessor;
    }
}
