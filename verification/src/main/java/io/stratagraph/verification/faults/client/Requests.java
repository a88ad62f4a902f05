package io.stratagraph.verification.faults.client;

import io.stratagraph.verification.faults.history.Operation.Kind;
import io.stratagraph.verification.faults.history.Operation.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.TextP;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/** The vertices and traversals of one round. All of its ids and values start with the round's prefix. */
@SuppressWarnings("unchecked")
public final class Requests {
    public static final String SCHEMA = """
            indexes:
              - {label: fault_item, property: color, type: string}
              - {label: fault_register, property: value, type: string}
              - {label: fault_owner, property: email, type: string, unique: true}
              - {label: fault_owner, property: hub, type: string}
              - {label: fault_rival, property: side, type: string}
            """;

    static final int ITEM_SET_COUNT = 24;
    static final int ITEM_SET_SIZE = 4;
    static final int COLOR_COUNT = 3;
    static final int REGISTER_COUNT = 100;
    static final int HUB_COUNT = 4;
    static final int EMAILS_PER_HUB = 4;

    private static final GraphTraversalSource G = EmptyGraph.instance().traversal();
    private static final String LINK = "fault_link";

    private final String prefix;
    private final AtomicLong lastId = new AtomicLong();

    public Requests(String prefix) {
        this.prefix = prefix;
    }

    /** Creates items, registers and hubs. A register has no value until its first write. */
    GraphTraversal<?, ?> createVertices() {
        GraphTraversal<?, ?> traversal =
                G.with("idempotencyKey", prefix + "/create").inject(0);
        for (int itemSet = 0; itemSet < ITEM_SET_COUNT; itemSet++) {
            for (String item : getItems(itemSet)) {
                traversal
                        .addV("fault_item")
                        .property(T.id, item)
                        .property("log", "")
                        .property("color", "");
            }
        }
        for (int register = 0; register < REGISTER_COUNT; register++) {
            traversal.addV("fault_register").property(T.id, getRegister(register));
        }
        for (int hub = 0; hub < HUB_COUNT; hub++) {
            traversal.addV("fault_hub").property(T.id, getHub(hub));
        }
        return traversal.limit(0);
    }

    /** Appends to the first {@code writeCount} items and reads all of them. */
    Request createAppend(int itemSet, List<String> items, int writeCount, int color, boolean isIdempotent) {
        long id = lastId.incrementAndGet();
        String value = getColor(itemSet, color);
        GraphTraversalSource source = isIdempotent ? G.with("idempotencyKey", prefix + "/" + id) : G;
        GraphTraversal<?, ?> traversal = source.V(items.getFirst()).as("source");
        addAppendSteps(traversal, id, value);
        if (writeCount == 2) {
            addAppendSteps(traversal.V(items.get(1)), id, value);
            traversal.addE(LINK).from("source").property("transaction", Long.toString(id));
        }
        return new Request(
                id,
                Kind.APPEND,
                List.copyOf(items.subList(0, writeCount)),
                List.copyOf(items.subList(writeCount, items.size())),
                value,
                projectRow(traversal.V(items.toArray()), View.VALUE, "log"));
    }

    Request createItemSetRead(int itemSet, int color) {
        Object[] items = getItems(itemSet).toArray();
        String value = getColor(itemSet, color);
        return createRequest(
                Kind.READ_ITEM_SET,
                getItems(itemSet),
                value,
                G.V().has("fault_item", "color", value)
                        .fold()
                        .union(
                                projectRow(__.unfold(), View.SEARCH, "log"),
                                projectRow(__.V(items), View.VALUE, "log"),
                                projectRow(__.V(items), View.COLOR, "color"),
                                projectRow(
                                        __.V(items).outE(LINK),
                                        View.OUT_EDGE,
                                        __.outV().id(),
                                        "transaction"),
                                projectRow(
                                        __.V(items).inE(LINK),
                                        View.IN_EDGE,
                                        __.inV().id(),
                                        "transaction")));
    }

    Request createItemSetSearch(int itemSet, int color) {
        String value = getColor(itemSet, color);
        return createRequest(
                Kind.SEARCH_ITEM_SET,
                getItems(itemSet),
                value,
                G.V().has("fault_item", "color", value).elementMap("log"));
    }

    Request createRegisterWrite(int register) {
        long id = lastId.incrementAndGet();
        String key = getRegister(register);
        String value = key + "/" + id;
        return new Request(
                id,
                Kind.WRITE_REGISTER,
                List.of(key),
                value,
                G.V(key).property("value", value).discard());
    }

    Request createRegisterRead(int register) {
        String key = getRegister(register);
        return createRequest(Kind.READ_REGISTER, List.of(key), "", G.V(key).elementMap("value"));
    }

    Request createRegisterSearch(int register) {
        String key = getRegister(register);
        return createRequest(
                Kind.SEARCH_REGISTER,
                List.of(key),
                "",
                G.V().has("fault_register", "value", TextP.startingWith(key + "/"))
                        .elementMap("value"));
    }

    Request createValueSearch(Request write) {
        return createRequest(
                Kind.FIND_VALUE,
                write.keys(),
                write.value(),
                G.V().has("fault_register", "value", write.value()).elementMap("value"));
    }

    Request createClaim(int hub, int email) {
        long id = lastId.incrementAndGet();
        String owner = prefix + "/owner" + id;
        String value = getEmails(hub).get(email);
        return new Request(
                id,
                Kind.CLAIM,
                List.of(getHub(hub), owner),
                value,
                G.addV("fault_owner")
                        .property(T.id, owner)
                        .property("email", value)
                        .property("hub", getHub(hub))
                        .addE(LINK)
                        .to(__.V(getHub(hub)))
                        .property("email", value)
                        .discard());
    }

    Request createRelease(int hub, String owner) {
        return createRequest(
                Kind.RELEASE, List.of(getHub(hub), owner), "", G.V(owner).drop());
    }

    /** Finds the owners through the unique property or through the ordinary index. */
    Request createOwnerRead(int hub, boolean usesUniqueProperty) {
        GraphTraversal<?, ?> search = usesUniqueProperty
                ? G.V().has("fault_owner", "email", P.within(getEmails(hub)))
                : G.V().has("fault_owner", "hub", getHub(hub));
        return createRequest(
                Kind.READ_OWNERS,
                List.of(getHub(hub)),
                usesUniqueProperty ? "email" : "hub",
                search.fold()
                        .union(
                                projectRow(__.unfold(), View.SEARCH, "email"),
                                projectRow(
                                        __.unfold().outE(LINK),
                                        View.OUT_EDGE,
                                        __.outV().id(),
                                        "email"),
                                projectRow(
                                        __.V(getHub(hub)).inE(LINK),
                                        View.IN_EDGE,
                                        __.outV().id(),
                                        "email")));
    }

    /** Returns reads that together cover every vertex, edge and posting of the round. */
    List<Request> createFullRead() {
        List<Request> reads = new ArrayList<>();
        for (int itemSet = 0; itemSet < ITEM_SET_COUNT; itemSet++) {
            for (int color = 0; color < COLOR_COUNT; color++) {
                reads.add(createItemSetRead(itemSet, color));
            }
        }
        for (int register = 0; register < REGISTER_COUNT; register++) {
            reads.add(createRegisterSearch(register));
        }
        for (int hub = 0; hub < HUB_COUNT; hub++) {
            reads.add(createOwnerRead(hub, true));
            reads.add(createOwnerRead(hub, false));
        }
        return reads;
    }

    List<String> getItems(int itemSet) {
        return IntStream.range(0, ITEM_SET_SIZE)
                .mapToObj(item -> prefix + "/item" + itemSet + "." + item)
                .toList();
    }

    private String getColor(int itemSet, int color) {
        return prefix + "/color" + itemSet + "." + color;
    }

    String getRegister(int register) {
        return prefix + "/register" + register;
    }

    private String getHub(int hub) {
        return prefix + "/hub" + hub;
    }

    private List<String> getEmails(int hub) {
        return IntStream.range(0, EMAILS_PER_HUB)
                .mapToObj(email -> prefix + "/email" + hub + "." + email)
                .toList();
    }

    private Request createRequest(Kind kind, List<String> keys, String value, GraphTraversal<?, ?> traversal) {
        return new Request(lastId.incrementAndGet(), kind, keys, value, traversal);
    }

    private static void addAppendSteps(GraphTraversal<?, ?> traversal, long id, String color) {
        traversal.property("log", __.values("log").concat(id + ",")).property("color", color);
    }

    private static GraphTraversal<?, Object> projectRow(GraphTraversal<?, ?> elements, View view, String property) {
        return projectRow(elements, view, __.id(), property);
    }

    private static GraphTraversal<?, Object> projectRow(
            GraphTraversal<?, ?> elements, View view, GraphTraversal<?, ?> key, String property) {
        GraphTraversal<?, ?> rows = elements.project("view", "key", "value")
                .by(__.constant(view.name()))
                .by(key)
                .by(property);
        return (GraphTraversal<?, Object>) rows;
    }
}
