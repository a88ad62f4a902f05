package io.stratagraph.simulation;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The state of a machine's disk: one directory of files, and the key-value stores. */
final class SimulatedVolume {
    private final VersionHistory<SortedMap<String, SimulatedInode>> directory;
    private final Map<String, VersionHistory<ImmutableTree>> stores = new TreeMap<>();

    SimulatedVolume() {
        this(new TreeMap<>());
    }

    private SimulatedVolume(SortedMap<String, SimulatedInode> files) {
        directory = new VersionHistory<>(files);
    }

    VersionHistory<SortedMap<String, SimulatedInode>> getDirectory() {
        return directory;
    }

    SimulatedInode openFile(String name) {
        SimulatedInode existing = directory.getCurrent().get(name);
        if (existing != null) {
            return existing;
        }
        SimulatedInode created = new SimulatedInode();
        changeDirectory(files -> files.put(name, created));
        return created;
    }

    void changeDirectory(Consumer<SortedMap<String, SimulatedInode>> change) {
        SortedMap<String, SimulatedInode> files = new TreeMap<>(directory.getCurrent());
        change.accept(files);
        directory.add(files);
    }

    VersionHistory<ImmutableTree> openStore(String name) {
        return stores.computeIfAbsent(name, ignored -> new VersionHistory<>(ImmutableTree.EMPTY));
    }

    void loseUnflushedBatches(RandomGenerator random) {
        stores.values().forEach(store -> store.loseRandomSuffix(random));
    }

    void loseUnsyncedWrites(RandomGenerator random) {
        directory.loseRandomSuffix(random);
        directory.getCurrent().values().forEach(inode -> inode.loseUnsyncedWrites(random));
    }

    SimulatedVolume copyDurableState() {
        SortedMap<String, SimulatedInode> files = new TreeMap<>(directory.getDurable());
        files.replaceAll((name, inode) -> inode.copyDurableState());
        SimulatedVolume copy = new SimulatedVolume(files);
        stores.forEach((name, store) -> copy.stores.put(name, new VersionHistory<>(store.getDurable())));
        return copy;
    }
}
