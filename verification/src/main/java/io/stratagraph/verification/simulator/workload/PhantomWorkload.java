package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Writes that depend on a search by index or scan, beside blind writes that add matches to it, whole or in halves (P6). */
record PhantomWorkload(Accounts accounts) implements Workload {
    private static final String REGION = "region";

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                () -> findAccounts().combineWith(setProperty()),
                () -> findAccounts().combineWith(setProperty()),
                () -> setProperty().combineWith(findAccounts()),
                () -> findOwner().combineWith(setProperty()),
                () -> scanPayments().combineWith(new EdgeWorkload(accounts).addEdge()),
                this::setProperty,
                this::setProperty,
                this::setProperty);
    }

    private Operation setProperty() {
        ElementId id = accounts.drawId();
        String key = accounts.drawFrom(List.of(Accounts.SCORE, REGION));
        long value = drawValue();
        return Operation.blindWrite(
                        "setProperty", transaction -> transaction.setProperty(id, key, Accounts.toValues(value)))
                .withTargets(List.of(id));
    }

    private Operation findAccounts() {
        VertexQuery query = Accounts.createQuery(
                accounts
                        .drawFrom(List.of(List.of(Accounts.SCORE), List.of(REGION), List.of(Accounts.SCORE, REGION)))
                        .stream()
                        .map(this::drawFilter)
                        .toArray(PropertyFilter[]::new));
        RandomGenerator random = accounts.getRandom();
        PropertyOrder order = random.nextInt(3) == 0 ? new PropertyOrder(Accounts.SCORE, random.nextBoolean()) : null;
        int limit = accounts.drawLimit();
        return Operation.read("findAccounts", transaction -> transaction.findVertices(query, order, limit));
    }

    private Operation findOwner() {
        List<String> emails = Stream.generate(accounts::drawEmail).limit(4).toList();
        VertexQuery query =
                Accounts.createQuery(PropertyFilter.of(Accounts.EMAIL, Operator.WITHIN, emails), drawFilter(REGION));
        return Operation.read("findOwner", transaction -> transaction.findUnique(query));
    }

    private Operation scanPayments() {
        PropertyFilter filter = drawFilter(Accounts.CREATED_AT);
        return Operation.read(
                "scanPayments",
                transaction -> transaction.findEdges(Accounts.PAID, List.of(filter), null, Integer.MAX_VALUE));
    }

    private PropertyFilter drawFilter(String key) {
        return PropertyFilter.of(key, accounts.drawFrom(List.of(Operator.EQ, Operator.GT)), drawValue());
    }

    private long drawValue() {
        return accounts.getRandom().nextInt(3);
    }
}
