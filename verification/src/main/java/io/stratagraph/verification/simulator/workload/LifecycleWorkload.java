package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import java.util.List;
import java.util.function.Supplier;

/** Creates and drops accounts and moves unique values between them (P5). */
record LifecycleWorkload(Accounts accounts) implements Workload {
    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                this::createVertex,
                this::mergeVertex,
                this::dropVertex,
                this::recreateVertex,
                this::setEmail,
                this::swapEmails,
                this::findEmail);
    }

    /** Creates every account that is absent, with an email that only this operation uses. */
    Operation createMissing() {
        List<VertexRecord> all = accounts.getIds().stream()
                .map(id -> accounts.createAccount(id, "new" + accounts.allocateSerialNumber()))
                .toList();
        return Operation.write(
                "createMissing",
                transaction -> transaction
                        .readVertices(accounts.getIds(), VertexQuery.LABEL)
                        .thenAccept(existing -> all.stream()
                                .filter(account -> existing.stream()
                                        .noneMatch(other -> other.id().equals(account.id())))
                                .forEach(transaction::addVertex)));
    }

    private Operation createVertex() {
        VertexRecord account = accounts.createAccount(accounts.drawId(), accounts.drawEmail());
        return Operation.blindWrite("create", transaction -> transaction.addVertex(account));
    }

    private Operation mergeVertex() {
        String email = accounts.drawEmail();
        VertexRecord account = accounts.createAccount(accounts.drawId(), email);
        return Operation.write(
                "merge",
                transaction -> transaction.findUnique(queryEmail(email)).thenAccept(found -> {
                    if (found.isEmpty()) {
                        transaction.addVertex(account);
                    } else {
                        transaction.setProperty(
                                found.getFirst().id(), Accounts.SCORE, account.getValues(Accounts.SCORE));
                    }
                }));
    }

    private Operation dropVertex() {
        ElementId id = accounts.drawId();
        return Operation.blindWrite("drop", transaction -> transaction.dropVertex(id))
                .withFollowUp(createMissing());
    }

    private Operation recreateVertex() {
        VertexRecord account = accounts.createAccount(accounts.drawId(), accounts.drawEmail());
        return Operation.blindWrite("recreate", transaction -> {
            transaction.dropVertex(account.id());
            transaction.addVertex(account);
        });
    }

    private Operation setEmail() {
        ElementId id = accounts.drawId();
        String email = accounts.drawEmail();
        List<PropertyValue> values = accounts.getRandom().nextInt(5) == 0 ? List.of() : Accounts.toValues(email);
        return Operation.blindWrite("setEmail", transaction -> transaction.setProperty(id, Accounts.EMAIL, values))
                .withTargets(List.of(id))
                .withFollowUp(findEmail(email));
    }

    private Operation swapEmails() {
        List<ElementId> ids = accounts.drawDistinctIds(2);
        return Operation.write(
                "swapEmails",
                transaction -> transaction
                        .readVertices(ids, Accounts.createProjection(Accounts.EMAIL))
                        .thenAccept(found -> {
                            for (int index = 0; index < found.size(); index++) {
                                List<PropertyValue> values =
                                        found.reversed().get(index).getValues(Accounts.EMAIL);
                                transaction.setProperty(found.get(index).id(), Accounts.EMAIL, values);
                            }
                        }));
    }

    private Operation findEmail() {
        return findEmail(accounts.drawEmail());
    }

    private static Operation findEmail(String email) {
        return Operation.read("findEmail", transaction -> transaction.findUnique(queryEmail(email)));
    }

    private static VertexQuery queryEmail(String email) {
        return Accounts.createQuery(PropertyFilter.of(Accounts.EMAIL, Operator.EQ, email));
    }
}
