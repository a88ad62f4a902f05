package io.stratagraph.verification.faults.client;

import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.history.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.TextP;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/**
 * Accounts with unique emails and edges, of whose writes any part may be lost. No history can predict what remains, so
 * the checks compare the ways in which a client can read it: by id, by claim, by index and from both ends of an edge.
 *
 * <p>A recovery may remove an email only from its second holder. Half of the accounts therefore draw from emails of their own, and
 * must always have one.
 */
public final class LossyAccounts {
    private static final int ACCOUNT_COUNT = 200;
    private static final int SHARED_EMAIL_COUNT = 150;
    private static final int EXCLUSIVE_EMAILS_PER_ACCOUNT = 3;
    private static final int WRITER_COUNT = 8;
    private static final String LABEL = "fault_owner";
    private static final String LINK = "fault_link";
    private static final GraphTraversalSource G = EmptyGraph.instance().traversal();

    private final FrontConnections connections;
    private final String prefix;
    private final List<String> ids;
    private final List<String> emails;

    /** The id and the email of each write that may have been applied. */
    private final Set<List<String>> assignments = ConcurrentHashMap.newKeySet();

    /** All ids and emails start with {@code prefix}. */
    public LossyAccounts(FrontConnections connections, String prefix) {
        this.connections = connections;
        this.prefix = prefix;
        this.ids = IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(number -> prefix + "/account" + number)
                .toList();
        this.emails = IntStream.range(0, SHARED_EMAIL_COUNT + ACCOUNT_COUNT / 2 * EXCLUSIVE_EMAILS_PER_ACCOUNT)
                .mapToObj(number -> prefix + "/email" + number)
                .toList();
    }

    /** Creates, changes, links and drops random accounts, and returns how many requests were acknowledged. */
    public long writeRandomly(Random random, int requestCount) throws InterruptedException {
        List<Callable<List<Object>>> requests = new ArrayList<>();
        for (int request = 0; request < requestCount; request++) {
            int accountIndex = random.nextInt(ACCOUNT_COUNT);
            String id = ids.get(accountIndex);
            String email = emails.get(
                    hasExclusiveEmails(accountIndex)
                            ? SHARED_EMAIL_COUNT
                                    + accountIndex / 2 * EXCLUSIVE_EMAILS_PER_ACCOUNT
                                    + random.nextInt(EXCLUSIVE_EMAILS_PER_ACCOUNT)
                            : random.nextInt(SHARED_EMAIL_COUNT));
            int kind = random.nextInt(12);
            GraphTraversal<?, ?> write = switch (kind) {
                case 0, 1, 2 -> G.addV(LABEL).property(T.id, id).property("email", email);
                case 3, 4 -> G.V(id).property("email", email);
                case 5 -> G.V(id).drop();
                case 6 -> G.V(id).outE(LINK).limit(1).drop();
                default ->
                    G.V(id)
                            .as("source")
                            .V(ids.get(random.nextInt(ACCOUNT_COUNT)))
                            .addE(LINK)
                            .from("source");
            };
            int frontIndex = request % connections.getFrontCount();
            Callable<List<Object>> call = () -> connections.submit(frontIndex, write.id());
            requests.add(kind <= 4 ? () -> recordAssignment(id, email, call) : call);
        }
        try (ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
            return writers.invokeAll(requests).stream()
                    .filter(result -> result.state() == Future.State.SUCCESS)
                    .count();
        }
    }

    private List<Object> recordAssignment(String id, String email, Callable<List<Object>> write) throws Exception {
        try {
            List<Object> results = write.call();
            if (!results.isEmpty()) {
                assignments.add(List.of(id, email));
            }
            return results;
        } catch (ExecutionException | TimeoutException e) {
            if (!isConstraintViolation(e)) {
                assignments.add(List.of(id, email));
            }
            throw e;
        }
    }

    /** Returns the accounts that lack an email although no other account holds one of theirs. Precedes any write after the recovery. */
    public List<Violation> findRemovedEmails(Set<List<String>> earlierAssignments)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<List<String>> accounts = readAccounts(G.V(ids.toArray()));
        return accounts.stream()
                .filter(account -> account.size() == 1)
                .map(List::getFirst)
                .filter(id ->
                        accounts.stream().noneMatch(other -> earlierAssignments.contains(List.of(id, other.getLast()))))
                .map(id -> new Violation(
                        Promise.DURABILITY, "account=%s has lost an email that no other account holds".formatted(id)))
                .toList();
    }

    public Set<List<String>> getAssignments() {
        return Set.copyOf(assignments);
    }

    /** Returns every account and every edge. */
    public List<List<String>> readState() throws InterruptedException, ExecutionException, TimeoutException {
        List<List<String>> rows = new ArrayList<>(readAccounts(G.V(ids.toArray())));
        rows.addAll(readEdges(G.V(ids.toArray()).outE(LINK)));
        return rows;
    }

    /** Compares the accounts and edges with {@code expectedRows}, an earlier result of {@link #readState}. */
    public List<Violation> findChanges(List<List<String>> expectedRows)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Violation> violations = new ArrayList<>();
        compareRows(Promise.DURABILITY, "earlier and current rows", expectedRows, readState(), violations);
        return violations;
    }

    /** Expects a cluster without faults, and no concurrent writes of these accounts. */
    public List<Violation> findViolations() throws InterruptedException, ExecutionException, TimeoutException {
        List<Violation> violations = new ArrayList<>();
        List<List<String>> accounts = readAccounts(G.V(ids.toArray()));
        // Of two accounts that hold one email after the loss, the recovery removes it from one.
        List<List<String>> owners =
                accounts.stream().filter(account -> account.size() > 1).toList();
        List<List<String>> claimed = readAccounts(G.V().has(LABEL, "email", P.within(emails)));
        List<List<String>> indexed = readAccounts(G.V().has(LABEL, "email", TextP.startingWith(prefix + "/")));
        List<List<String>> outgoing = readEdges(G.V(ids.toArray()).outE(LINK));
        List<String> existingIds = accounts.stream().map(List::getFirst).toList();
        compareRows(Promise.UNIQUENESS, "accounts by id and by claim", owners, claimed, violations);
        compareRows(Promise.INDEX_CONVERGENCE, "accounts by id and by index", owners, indexed, violations);
        compareRows(
                Promise.ATOMICITY,
                "outgoing and incoming edges",
                outgoing,
                readEdges(G.V(ids.toArray()).inE(LINK)),
                violations);
        compareRows(
                Promise.ATOMICITY,
                "edges and edges with both vertices",
                outgoing,
                outgoing.stream().filter(existingIds::containsAll).toList(),
                violations);
        for (String email : emails) {
            long ownerCount = owners.stream()
                    .filter(account -> account.getLast().equals(email))
                    .count();
            boolean isRefused = isRefused(email);
            if (ownerCount != (isRefused ? 1 : 0)) {
                violations.add(new Violation(
                        Promise.UNIQUENESS,
                        "email=%s has ownerCount=%d, and a new owner isRefused=%s"
                                .formatted(email, ownerCount, isRefused)));
            }
        }
        return violations;
    }

    private boolean isRefused(String email) throws InterruptedException, ExecutionException, TimeoutException {
        String id = prefix + "/probe";
        try {
            connections.submit(
                    0, G.addV(LABEL).property(T.id, id).property("email", email).discard());
        } catch (ExecutionException e) {
            if (isConstraintViolation(e)) {
                return true;
            }
            throw e;
        }
        connections.submit(0, G.V(id).drop());
        return false;
    }

    private List<List<String>> readAccounts(GraphTraversal<?, ?> vertices)
            throws InterruptedException, ExecutionException, TimeoutException {
        return readRows(vertices.project("id", "email").by(T.id).by("email"));
    }

    private List<List<String>> readEdges(GraphTraversal<?, ?> edges)
            throws InterruptedException, ExecutionException, TimeoutException {
        return readRows(
                edges.project("source", "target").by(__.outV().id()).by(__.inV().id()));
    }

    private List<List<String>> readRows(GraphTraversal<?, ?> maps)
            throws InterruptedException, ExecutionException, TimeoutException {
        return connections.submit(0, maps).stream()
                .map(row -> ((Map<?, ?>) row)
                        .values().stream().map(Object::toString).toList())
                .sorted(Comparator.comparing(Object::toString))
                .toList();
    }

    private static void compareRows(
            Promise promise,
            String subject,
            List<List<String>> first,
            List<List<String>> second,
            List<Violation> violations) {
        if (!first.equals(second)) {
            violations.add(new Violation(
                    promise,
                    "The %s differ: onlyFirst=%s, onlySecond=%s"
                            .formatted(subject, subtractRows(first, second), subtractRows(second, first))));
        }
    }

    private static List<List<String>> subtractRows(List<List<String>> rows, List<List<String>> excludedRows) {
        List<List<String>> remaining = new ArrayList<>(rows);
        excludedRows.forEach(remaining::remove);
        return remaining;
    }

    private static boolean isConstraintViolation(Exception error) {
        return error.toString().contains("CONSTRAINT_VIOLATION:");
    }

    private static boolean hasExclusiveEmails(int accountIndex) {
        return accountIndex % 2 == 0;
    }
}
