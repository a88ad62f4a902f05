package io.stratagraph.verification.simulator.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** The operations of one run: a random subset of all kinds, so that each seed stresses something else. */
public final class WorkloadMix {
    /** Bulk writes make a run several times slower, so only one seed in this many has them. */
    private static final int BULK_SEED_INTERVAL = 8;

    private final Accounts accounts;
    private final List<Supplier<Operation>> generators = new ArrayList<>();

    public WorkloadMix(Accounts accounts) {
        this.accounts = accounts;
        List<Workload> workloads = List.of(
                new LifecycleWorkload(accounts),
                new BalanceWorkload(accounts),
                new SearchWorkload(accounts),
                new TermWorkload(accounts),
                new UpsertWorkload(accounts),
                new PhantomWorkload(accounts),
                new EdgeWorkload(accounts),
                new ScriptWorkload(accounts),
                new CompositeWorkload(accounts),
                new EdgeSearchWorkload(accounts));
        while (generators.isEmpty()) {
            for (Workload workload : workloads) {
                int weight = accounts.drawFrom(List.of(0, 0, 1, 1, 3));
                Collections.nCopies(weight, workload.getGenerators()).forEach(generators::addAll);
            }
        }
        if (accounts.getRandom().nextInt(BULK_SEED_INTERVAL) == 0) {
            generators.addAll(new BulkWorkload(accounts).getGenerators());
        }
    }

    /** Returns one operation, or sometimes several in one transaction, which then reads its own writes. */
    public Operation drawOperation() {
        Operation operation = accounts.drawFrom(generators).get();
        return accounts.getRandom().nextInt(5) == 0 ? operation.combineWith(drawOperation()) : operation;
    }

    /** Returns the write that makes every account exist. */
    public Operation createAccounts() {
        return new LifecycleWorkload(accounts).createMissing();
    }

    /** Returns a read of all vertices and both halves of all edges. */
    public Operation readEverything() {
        return Operation.read(
                        "scan", transaction -> transaction.findVertices(Accounts.ALL_VERTICES, null, Integer.MAX_VALUE))
                .combineWith(EdgeWorkload.readAllHalves(accounts.getIds()));
    }

    /** Returns a write that needs every lock and releases every claim. */
    public Operation dropEverything() {
        return Operation.blindWrite(
                        "dropEverything", transaction -> accounts.getIds().forEach(transaction::dropVertex))
                .combineWith(UpsertWorkload.dropDevices());
    }
}
