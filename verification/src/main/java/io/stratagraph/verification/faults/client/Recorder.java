package io.stratagraph.verification.faults.client;

import io.stratagraph.verification.faults.history.ConflictChecker;
import io.stratagraph.verification.faults.history.Operation;
import io.stratagraph.verification.faults.history.Operation.Outcome;
import io.stratagraph.verification.faults.history.Operation.Row;
import io.stratagraph.verification.faults.history.Operation.Transport;
import io.stratagraph.verification.faults.history.Operation.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.tinkerpop.gremlin.driver.exception.ResponseException;
import org.apache.tinkerpop.gremlin.structure.T;

/** Sends requests and keeps the history of one round. Thread-safe. */
final class Recorder {
    private final FrontConnections connections;
    private final List<Operation> history = new ArrayList<>();
    private final Set<Long> runningIds = new HashSet<>();

    Recorder(FrontConnections connections) {
        this.connections = connections;
    }

    /** Sends a request once as bytecode and records it. */
    Operation execute(int frontIndex, Request request) throws InterruptedException {
        return execute(frontIndex, request, Transport.BYTECODE);
    }

    Operation execute(int frontIndex, Request request, Transport transport) throws InterruptedException {
        return record(send(frontIndex, request, transport));
    }

    /**
     * Sends a request with an idempotency key once by each of {@code transports}, to the front servers in turn and
     * whatever they answer. Records one operation: the first acknowledgement, or else the weakest statement about its outcome.
     */
    Operation executeRepeatedly(int frontIndex, Request request, List<Transport> transports)
            throws InterruptedException {
        Operation first = send(frontIndex, request, transports.getFirst());
        Operation decisive = first;
        for (int i = 1; i < transports.size(); i++) {
            Operation next = send((frontIndex + i) % connections.getFrontCount(), request, transports.get(i));
            if (next.outcome() == Outcome.UNEXPECTED || next.outcome() == Outcome.CONSTRAINT_VIOLATION) {
                decisive = next;
                break;
            }
            if (!decisive.isOk() && decisive.outcome() != Outcome.UNEXPECTED && next.mayBeApplied()) {
                decisive = next;
            }
        }
        return record(new Operation(
                request.id(),
                request.kind(),
                decisive.front(),
                decisive.transport(),
                request.keys(),
                request.readOnlyKeys(),
                request.value(),
                first.startNanos(),
                decisive.endNanos(),
                decisive.outcome(),
                decisive.error(),
                decisive.rows()));
    }

    synchronized List<Operation> copyHistory(int fromIndex) {
        return List.copyOf(history.subList(fromIndex, history.size()));
    }

    /** Returns when the history has every request that was sent before this call. */
    synchronized void waitForRunningRequests() throws InterruptedException {
        Set<Long> awaitedIds = Set.copyOf(runningIds);
        while (!Collections.disjoint(awaitedIds, runningIds)) {
            wait();
        }
    }

    private synchronized void markRunning(Request request) {
        runningIds.add(request.id());
    }

    private synchronized void markEnded(long requestId) {
        runningIds.remove(requestId);
        notifyAll();
    }

    synchronized Operation record(Operation operation) {
        history.add(operation);
        markEnded(operation.id());
        return operation;
    }

    private Operation send(int frontIndex, Request request, Transport transport) throws InterruptedException {
        markRunning(request);
        long startNanos = System.nanoTime();
        List<Object> results = List.of();
        Outcome outcome = Outcome.OK;
        String error = "";
        try {
            results = connections.submit(frontIndex, request.traversal(), transport);
        } catch (InterruptedException e) {
            markEnded(request.id());
            throw e;
        } catch (ExecutionException | TimeoutException | IOException | ResponseException | RuntimeException e) {
            Throwable cause = e;
            while (!(cause instanceof ResponseException) && cause.getCause() != null) {
                cause = cause.getCause();
            }
            error = cause instanceof ResponseException ? String.valueOf(cause.getMessage()) : cause.toString();
            outcome = cause instanceof ResponseException ? classifyError(error) : Outcome.UNKNOWN;
            if (transport == Transport.TRANSACTION && ConflictChecker.isConflictMessage(error)) {
                outcome = Outcome.CONFLICT;
            }
        }
        long endNanos = System.nanoTime();
        return new Operation(
                request.id(),
                request.kind(),
                connections.getFrontName(frontIndex),
                transport,
                request.keys(),
                request.readOnlyKeys(),
                request.value(),
                startNanos,
                endNanos,
                outcome,
                error,
                results.stream().map(Recorder::toRow).toList());
    }

    private static Outcome classifyError(String message) {
        return switch (message.substring(0, message.indexOf(':') + 1)) {
            case "RETRYABLE:" -> Outcome.RETRYABLE;
            case "UNKNOWN_OUTCOME:" -> Outcome.UNKNOWN;
            case "CONSTRAINT_VIOLATION:" -> Outcome.CONSTRAINT_VIOLATION;
            default -> Outcome.UNEXPECTED;
        };
    }

    /** A result is a projected row or an element map with one property. */
    private static Row toRow(Object result) {
        Map<?, ?> map = (Map<?, ?>) result;
        if (map.containsKey("view")) {
            return new Row(
                    View.valueOf(String.valueOf(map.get("view"))),
                    String.valueOf(map.get("key")).intern(),
                    String.valueOf(map.get("value")).intern());
        }
        boolean isItem = map.containsKey("log");
        return new Row(
                isItem ? View.SEARCH : View.VALUE,
                String.valueOf(map.get(map.containsKey(T.id) ? T.id : "id")).intern(),
                String.valueOf(map.get(isItem ? "log" : "value")).intern());
    }
}
