package io.stratagraph.verification.simulator.workload;

import java.util.List;
import java.util.function.Supplier;

/** A family of operations that exercises one mechanism. */
interface Workload {
    /** Returns one generator per kind of operation; each call of a generator draws new arguments. */
    List<Supplier<Operation>> getGenerators();
}
