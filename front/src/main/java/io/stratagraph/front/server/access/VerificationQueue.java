package io.stratagraph.front.server.access;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Hashes passwords on one thread, in their order. A full queue refuses the newest entry of the most frequent client address, and
 * there of the most frequent user name, so that guesses displace each other before any other login. Thread-safe.
 */
final class VerificationQueue implements AutoCloseable {
    private static final int MAX_ENTRY_COUNT = 64;
    private static final int MAX_ENTRIES_PER_ADDRESS_AND_NAME = 8;

    /** {@code turn} completes on the hashing thread, or fails if the entry is displaced. */
    private record Entry(String clientAddress, String userName, CompletableFuture<Void> turn) {}

    private final List<Entry> entries = new ArrayList<>();
    private final ExecutorService hasher = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("authenticator").daemon().factory());

    /** Throws if {@code verification} is refused at once. Its future fails if a later one displaces it. */
    <T> CompletableFuture<T> submit(String clientAddress, String userName, Supplier<T> verification) {
        Entry added = new Entry(clientAddress, userName, new CompletableFuture<>());
        CompletableFuture<T> result = added.turn().thenApply(_ -> verification.get());
        Entry displaced = addEntry(added);
        if (displaced == null) {
            hasher.execute(() -> removeFirstEntry().turn().complete(null));
        } else {
            displaced.turn().completeExceptionally(createRefusal());
        }
        return result;
    }

    /** Returns the entry that {@code added} has displaced, if any. */
    private synchronized @Nullable Entry addEntry(Entry added) {
        long similarCount = entries.stream()
                .filter(entry -> entry.clientAddress().equals(added.clientAddress())
                        && entry.userName().equals(added.userName()))
                .count();
        if (similarCount >= MAX_ENTRIES_PER_ADDRESS_AND_NAME) {
            throw createRefusal();
        }
        entries.add(added);
        if (entries.size() <= MAX_ENTRY_COUNT) {
            return null;
        }
        Entry displaced = findLargestGroup(findLargestGroup(entries.reversed(), Entry::clientAddress), Entry::userName)
                .getFirst();
        entries.remove(displaced);
        if (displaced.equals(added)) {
            throw createRefusal();
        }
        return displaced;
    }

    private synchronized Entry removeFirstEntry() {
        return entries.removeFirst();
    }

    /** Keeps the order of {@code candidates}, and prefers the earliest of equally large groups. */
    private static List<Entry> findLargestGroup(List<Entry> candidates, Function<Entry, String> keyFunction) {
        return Collections.max(
                candidates.stream()
                        .collect(Collectors.groupingBy(keyFunction, LinkedHashMap::new, Collectors.toList()))
                        .values(),
                Comparator.comparingInt(List::size));
    }

    private static StratagraphException createRefusal() {
        return StratagraphException.retryable(
                "too many password verifications are waiting: at most %d may, and %d for one user name and client address"
                        .formatted(MAX_ENTRY_COUNT, MAX_ENTRIES_PER_ADDRESS_AND_NAME));
    }

    @Override
    public void close() {
        hasher.shutdownNow();
    }
}
