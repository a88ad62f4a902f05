package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.transaction.Isolation;
import io.stratagraph.verification.simulator.history.RecordedTransaction;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Read-modify-writes that expose lost updates, write skew and torn snapshots (P6). */
record BalanceWorkload(Accounts accounts) implements Workload {
    private static final VertexQuery BALANCES = Accounts.createProjection(Accounts.BALANCE);

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                this::incrementBalance, this::writeSum, this::overwriteBalance, this::readOneByOne, this::readAll);
    }

    private Operation incrementBalance() {
        List<ElementId> ids = accounts.drawDistinctIds(accounts.getRandom().nextInt(1, 4));
        Isolation isolation = accounts.drawIsolation();
        return Operation.write(
                "increment",
                transaction -> transaction
                        .readVertices(ids, BALANCES, isolation)
                        .thenAccept(found -> {
                            found.forEach(account -> setBalance(transaction, account.id(), getBalance(account) + 1));
                        }));
    }

    /** Writes to one account what it read from others, whose partitions may then hold only read locks. */
    private Operation writeSum() {
        List<ElementId> sources = accounts.drawDistinctIds(2);
        ElementId target = accounts.drawId();
        VertexQuery query = accounts.getRandom().nextBoolean() ? BALANCES : VertexQuery.WHOLE;
        return Operation.write(
                        "writeSum",
                        transaction -> transaction.readVertices(sources, query).thenAccept(found -> {
                            setBalance(
                                    transaction,
                                    target,
                                    found.stream()
                                                    .mapToLong(BalanceWorkload::getBalance)
                                                    .sum()
                                            % 1_000_003);
                        }))
                .withTargets(List.of(target));
    }

    private Operation overwriteBalance() {
        List<ElementId> ids = accounts.drawDistinctIds(accounts.getRandom().nextInt(1, 3));
        long balance = 1000 * accounts.allocateSerialNumber();
        return Operation.blindWrite("overwrite", transaction -> ids.forEach(id -> setBalance(transaction, id, balance)))
                .withTargets(ids)
                .withFollowUp(Operation.read("readBack", transaction -> transaction.readVertices(ids, BALANCES)));
    }

    private Operation readOneByOne() {
        return Stream.generate(accounts::drawId)
                .limit(3)
                .map(id ->
                        Operation.read("read", transaction -> transaction.readVertices(List.of(id), VertexQuery.WHOLE)))
                .reduce(Operation::combineWith)
                .orElseThrow();
    }

    private Operation readAll() {
        return Operation.read("readAll", transaction -> transaction.readVertices(accounts.getIds(), BALANCES));
    }

    private static long getBalance(VertexRecord account) {
        return (Long) account.getValues(Accounts.BALANCE).getFirst().value();
    }

    private static void setBalance(RecordedTransaction transaction, ElementId id, long balance) {
        transaction.setProperty(id, Accounts.BALANCE, Accounts.toValues(balance));
    }
}
