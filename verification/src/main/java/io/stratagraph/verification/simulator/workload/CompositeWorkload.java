package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Blind writes of single components of composite indexes, one of them unique, that race with each other and with searches (P2, P3, P5, P6). */
record CompositeWorkload(Accounts accounts) implements Workload {
    private static final String COUNTRY = "country";
    private static final String TIER = "tier";
    private static final String RISK = "risk";
    private static final String BANK = "bank";
    private static final String NUMBER = "number";

    static final List<SchemaSpec.Index> INDEXES =
            List.of(createIndex(false, COUNTRY, TIER, RISK), createIndex(true, BANK, NUMBER));

    private static SchemaSpec.Index createIndex(boolean unique, String... properties) {
        return new SchemaSpec.Index(
                new IndexScope(ElementType.VERTEX, Accounts.LABEL, List.of(properties)),
                Collections.nCopies(properties.length, IndexType.LONG),
                unique);
    }

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                () -> setComponents(COUNTRY),
                () -> setComponents(TIER),
                () -> setComponents(accounts.drawFrom(List.of(COUNTRY, TIER)), RISK),
                () -> setComponents(accounts.drawFrom(List.of(BANK, NUMBER))),
                () -> setComponents(BANK, NUMBER),
                this::findByPrefix,
                this::findByPrefix,
                this::findOwner,
                () -> findByPrefix().combineWith(setComponents(TIER)),
                () -> setComponents(NUMBER).combineWith(findOwner()));
    }

    /** Half of the writes go to one vertex, so that those of different components meet. */
    private Operation setComponents(String... keys) {
        ElementId id = accounts.getRandom().nextBoolean() ? accounts.getIds().getFirst() : accounts.drawId();
        Map<String, List<PropertyValue>> values = new TreeMap<>();
        for (String key : keys) {
            values.put(key, accounts.getRandom().nextInt(10) == 0 ? List.of() : Accounts.toValues(drawValue()));
        }
        return Operation.blindWrite(
                        "setComponents",
                        transaction -> values.forEach((key, list) -> transaction.setProperty(id, key, list)))
                .withTargets(List.of(id))
                .withFollowUp(values.containsKey(BANK) || values.containsKey(NUMBER) ? findOwner() : findByPrefix());
    }

    private Operation findByPrefix() {
        RandomGenerator random = accounts.getRandom();
        List<String> keys = List.of(COUNTRY, TIER, RISK).subList(0, random.nextInt(1, 4));
        List<PropertyFilter> filters = new ArrayList<>();
        for (String key : keys) {
            Operator operator = key.equals(keys.getLast())
                    ? accounts.drawFrom(List.of(Operator.EQ, Operator.GTE, Operator.LT))
                    : Operator.EQ;
            filters.add(PropertyFilter.of(key, operator, drawValue()));
        }
        VertexQuery query = Accounts.createQuery(filters.toArray(PropertyFilter[]::new));
        PropertyOrder order = random.nextBoolean()
                ? new PropertyOrder(accounts.drawFrom(List.of(TIER, RISK)), random.nextBoolean())
                : null;
        int limit = accounts.drawLimit();
        return Operation.read("findByPrefix", transaction -> transaction.findVertices(query, order, limit));
    }

    private Operation findOwner() {
        VertexQuery query = Accounts.createQuery(
                PropertyFilter.of(BANK, Operator.EQ, drawValue()),
                PropertyFilter.of(NUMBER, Operator.WITHIN, List.of(drawValue(), drawValue())));
        return Operation.read("findCompositeOwner", transaction -> transaction.findUnique(query));
    }

    private long drawValue() {
        return accounts.getRandom().nextInt(3);
    }
}
