package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.Scan;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.transaction.search.IndexClient;
import io.stratagraph.transaction.search.SearchOrder;
import io.stratagraph.transaction.search.SearchPlan;
import io.stratagraph.transaction.search.SearchPlanner;
import io.stratagraph.transaction.search.TermSearchPlanner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans and runs the vertex searches of one transaction: by unique claim if possible, else by index, else by scan.
 *
 * <p>Vertices that earlier writes of the transaction may have added to a result are evaluated from the write set, and
 * their stored hits are skipped. An interactive transaction outlives its request, so it repeats each search at a new timestamp and
 * fails as retryable if the two results differ: a search never silently returns stale data.
 *
 * <p>In a write transaction, the finder registers what keeps other elements out of a result: the search itself, and the tested keys of
 * the vertices that it evaluates one by one. The caller registers the hits that it uses.
 */
final class VertexFinder {

    private static final int PREFETCHED_PAGE_SIZE = 8;

    private final IndexClient indexClient;
    private final Snapshot snapshot;
    private final @Nullable WriteState state;
    private final boolean isInteractive;
    private final boolean registersSearches;
    private final ValueOwners valueOwners = new ValueOwners();

    VertexFinder(IndexClient indexClient, Snapshot snapshot, @Nullable WriteState state, boolean isInteractive) {
        this(indexClient, snapshot, state, isInteractive, true);
    }

    private VertexFinder(
            IndexClient indexClient,
            Snapshot snapshot,
            @Nullable WriteState state,
            boolean isInteractive,
            boolean registersSearches) {
        this.indexClient = indexClient;
        this.snapshot = snapshot;
        this.state = state;
        this.isInteractive = isInteractive;
        this.registersSearches = registersSearches;
    }

    /** Returns a finder for searches whose results may have changed by the commit. */
    VertexFinder withoutValidation() {
        return new VertexFinder(indexClient, snapshot, state, false, false);
    }

    /** An ordered search lists no vertex later than one of its values, so a prefix of it has all matches up to a bound. */
    @Nullable
    VertexSearch planSearch(VertexQuery query, @Nullable PropertyOrder order, boolean isLimited) {
        return planAccessPath(query, order == null ? null : new SearchOrder(order, true), isLimited);
    }

    /** Returns null if there is an {@code order}, and no index should supply it. */
    @Nullable
    VertexSearch planAccessPath(VertexQuery query, @Nullable SearchOrder order, boolean isLimited) {
        if (query.labels().size() > 1 && order == null) {
            List<VertexSearch> parts = query.labels().stream()
                    .distinct()
                    .map(only -> new VertexQuery(
                            List.of(only), query.filters(), query.returnsRecord(), query.propertyKeys()))
                    .map(part -> Objects.requireNonNull(planSearch(part, null, isLimited)))
                    .toList();
            if (parts.stream().noneMatch(VertexSearch::isScan)) {
                return new VertexSearch(query, parts);
            }
        }
        String label = switch (query.labels().size()) {
            case 0 -> IndexDefinition.ANY_LABEL;
            case 1 ->
                query.labels().contains(IndexDefinition.ANY_LABEL)
                        ? null
                        : query.labels().getFirst();
            default -> null;
        };
        for (IndexDefinition index : snapshot.getSchema().indexes()) {
            List<ClaimKey> claims =
                    label != null && index.acceptsLabel(label) && index.isReadyAt(snapshot.getTimestamp())
                            ? UniqueLookups.findClaimKeys(index, query.filters())
                            : null;
            if (claims != null) {
                VertexSearch search = new VertexSearch(query, null, claims, null);
                search.claimIndex = index;
                return order == null ? search : null;
            }
        }
        SearchPlan plan = SearchPlanner.plan(
                snapshot.getSchema(),
                snapshot.getTimestamp(),
                ElementType.VERTEX,
                label,
                query.filters(),
                order,
                isLimited);
        return order == null || (plan != null && plan.isOrdered())
                ? new VertexSearch(query, order == null ? null : order.property(), null, plan)
                : null;
    }

    /** Plans a search for at least the matches of {@code query} that meet all {@code disjunctions}. */
    VertexSearch planSearch(VertexQuery query, List<Disjunction> disjunctions) {
        VertexSearch best = Objects.requireNonNull(planSearch(query, null, false));
        for (Disjunction disjunction : disjunctions) {
            VertexQuery widened = disjunction.addTestedKeys(query);
            List<VertexSearch> parts = new ArrayList<>();
            for (Disjunction.Alternative alternative : disjunction.alternatives()) {
                VertexQuery narrowed = alternative.narrowQuery(widened);
                if (narrowed != null) {
                    VertexSearch part = planSearch(narrowed, alternative.disjunctions());
                    parts.addAll(part.parts.isEmpty() ? List.of(part) : part.parts);
                }
            }
            VertexSearch union = new VertexSearch(query, parts);
            best = union.getCostRank() < best.getCostRank() ? union : best;
        }
        return best;
    }

    VertexSearch planTermSearch(Map<?, ?> parameters) {
        SearchPlan plan = TermSearchPlanner.plan(snapshot.getSchema(), snapshot.getTimestamp(), parameters);
        PropertyFilter hasProperty =
                PropertyFilter.of(String.valueOf(parameters.get("property")), Operator.EXISTS, true);
        List<String> labels =
                parameters.get("label") instanceof String label && !label.isEmpty() ? List.of(label) : List.of();
        return new VertexSearch(new VertexQuery(labels, List.of(hasProperty), true, null), null, null, plan);
    }

    CompletableFuture<Page<VertexRecord>> findVertices(VertexSearch search, int expectedCount) {
        if (search.parts.isEmpty()) {
            return findPart(search, search, expectedCount);
        }
        // A write between two pages can change which parts find a vertex, so only its id identifies a repetition.
        Set<ElementId> emittedIds = new HashSet<>();
        return Futures.collectAll(IntStream.range(0, search.parts.size())
                        .mapToObj(index -> findPart(search.parts.get(index), search, expectedCount)
                                .thenApply(page -> page.mapPages(hits -> state == null
                                        ? search.removeEarlierHits(index, hits)
                                        : hits.stream()
                                                .filter(hit -> emittedIds.add(hit.id()))
                                                .toList())))
                        .toList())
                .thenApply(Page::concatenate);
    }

    /** Runs {@code search}, which has no parts, and is {@code union} or one of its parts. */
    private CompletableFuture<Page<VertexRecord>> findPart(VertexSearch search, VertexSearch union, int expectedCount) {
        if (state == null) {
            return findStored(snapshot, search, search.query, expectedCount);
        }
        WriteState writeState = state;
        if (search.claims != null) {
            return findClaimOwners(writeState, search, search.claims);
        }
        VertexQuery query = search.query;
        UniqueLookups.registerLiteralReads(snapshot.getSchema(), query, writeState.reads());
        Set<ElementId> changedIds =
                writeState.writes().getWrittenValues().findCandidates(query.filters(), search.order);
        Isolation isolation = writeState.reads().getIsolation();
        return testCandidates(writeState, changedIds, search)
                .thenCombine(compareWrittenVertices(writeState, changedIds, search), (changed, _) -> changed)
                .thenCombine(
                        findStoredWhole(writeState, search, expectedCount)
                                .thenApply(page -> trackPages(writeState.reads(), page, search, isolation)),
                        (changed, stored) -> stored.mapPages(hits -> applyWrites(writeState, hits, changedIds, union))
                                .mergeItems(
                                        removeNulls(changed).stream()
                                                .filter(search::accepts)
                                                .toList(),
                                        search.createComparator()));
    }

    private CompletableFuture<Void> compareWrittenVertices(
            WriteState writeState, Set<ElementId> ids, VertexSearch search) {
        return isInteractive
                ? new WrittenElementComparison(snapshot, writeState)
                        .compareVertices(ids, search, (hit, latest) -> compareHit(writeState.reads(), hit, latest))
                : CompletableFuture.completedFuture(null);
    }

    /** Registers the tested keys of all {@code ids}, since a write of those of a rejected vertex can change the result too. */
    private CompletableFuture<List<@Nullable VertexRecord>> testCandidates(
            WriteState writeState, Set<ElementId> ids, VertexSearch search) {
        VertexQuery query = search.query;
        List<String> orderKeys = search.order == null ? List.of() : List.of(search.order.key());
        VertexQuery tested = new VertexQuery(query.labels(), query.filters(), true, orderKeys);
        if (registersSearches) {
            ids.forEach(id -> writeState.reads().addVertexRead(id, tested));
        }
        return writeState.readVertices(List.copyOf(ids), query);
    }

    private Page<VertexRecord> trackPages(
            ReadSet reads, Page<VertexRecord> page, VertexSearch search, Isolation isolation) {
        if (!registersSearches) {
            return page;
        }
        VertexQuery query = search.query;
        TermFilter termFilter = search.indexPlan == null ? null : search.indexPlan.getTermFilter();
        return search.order == null
                ? reads.getSearches()
                        .trackPages(
                                page,
                                new SearchCondition(false, query.labels(), query.filters(), null, termFilter),
                                isolation)
                : reads.getSearches().trackOrderedPages(page, query, search.order, isolation);
    }

    /** Runs {@code search} on the snapshot, without the transaction's writes. */
    CompletableFuture<Page<EdgeRecord>> findStoredEdges(EdgeSearch search, int expectedCount) {
        if (search.isUnion()) {
            return search.concatenateParts(part -> findStoredEdges(part, expectedCount));
        }
        if (state == null) {
            return search.findStored(indexClient, snapshot, expectedCount);
        }
        ReadSet reads = state.reads();
        Isolation isolation = reads.getIsolation();
        CompletableFuture<Page<EdgeRecord>> firstPage = findCurrentEdges(search, expectedCount);
        if (isInteractive) {
            firstPage = firstPage.thenCombine(
                    new WrittenElementComparison(snapshot, state).compareEdges(search.labels, search.filters),
                    (page, _) -> page);
        }
        return firstPage.thenApply(page -> reads.getSearches()
                .trackPages(page, new SearchCondition(true, search.labels, search.filters, null), isolation));
    }

    /** In an interactive transaction, fails unless the latest snapshot has the same results. */
    private CompletableFuture<Page<EdgeRecord>> findCurrentEdges(EdgeSearch search, int expectedCount) {
        List<VertexRecord> known = valueOwners.findResults(true, search.labels, search.filters);
        if (known != null) {
            return CompletableFuture.completedFuture(
                    Page.ofLast(known.stream().map(IndexedEdges::convertToEdge).toList()));
        }
        return isInteractive
                ? SearchComparison.searchAndCompare(
                        snapshot, source -> search.findStored(indexClient, source, expectedCount), EdgeRecord::equals)
                : search.findStored(indexClient, snapshot, expectedCount);
    }

    /** Reads at once what {@code searches}, which use claims or indexes, will find in a write. It keeps the results that end within a small page. */
    CompletableFuture<?> prefetchResults(List<VertexSearch> searches, List<EdgeSearch> edgeSearches) {
        if (state == null || searches.size() + edgeSearches.size() < 2) {
            return CompletableFuture.completedFuture(null);
        }
        List<CompletableFuture<?>> reads = new ArrayList<>();
        List<ClaimKey> claims = new ArrayList<>();
        for (VertexSearch search : searches) {
            claims.addAll(Objects.requireNonNullElse(search.claims, List.of()));
            if (search.parts.isEmpty() && (search.claims == null || isInteractive)) {
                reads.add(findStoredWhole(state, search, PREFETCHED_PAGE_SIZE).thenAccept(page -> {
                    if (!page.hasNext()) {
                        valueOwners.addResults(false, search.query.labels(), search.query.filters(), page.items());
                    }
                }));
            }
        }
        for (EdgeSearch search : edgeSearches) {
            reads.add(findCurrentEdges(search, PREFETCHED_PAGE_SIZE).thenAccept(page -> {
                if (!page.hasNext()) {
                    valueOwners.addResults(
                            true,
                            search.labels,
                            search.filters,
                            page.items().stream()
                                    .map(IndexedEdges::convertToRecord)
                                    .toList());
                }
            }));
        }
        reads.add(prefetchClaimOwners(state.cache(), claims));
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }

    private static CompletableFuture<?> prefetchClaimOwners(SnapshotCache cache, List<ClaimKey> claims) {
        return cache.readClaims(claims)
                .thenCompose(owners -> cache.readVertices(List.copyOf(decodeOwners(owners)), true));
    }

    /** Reads at once what the searches of a write for each of {@code values} of {@code key} will find, if a claim or an index serves them. Each value must have an equality key. */
    CompletableFuture<?> prefetchOwners(List<String> labels, String key, Collection<?> values) {
        List<Object> members = List.copyOf(values);
        VertexSearch search = planSearch(
                new VertexQuery(labels, List.of(PropertyFilter.of(key, Operator.WITHIN, members)), true, null),
                List.of());
        if (state == null || members.size() < 2 || search.isScan() || !search.parts.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        // Which floats a number equals depends on its type, which an equality key does not keep.
        if (snapshot.getSchema().indexes().stream()
                .anyMatch(index -> index.dependsOnVertexKey(key)
                        && index.types().get(index.properties().indexOf(key)) == IndexType.DOUBLE)) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?> claimOwners =
                prefetchClaimOwners(state.cache(), Objects.requireNonNullElse(search.claims, List.of()));
        return search.claims != null && !isInteractive
                ? claimOwners
                : findStoredWhole(state, search, 2 * members.size())
                        .thenCompose(page -> page.collectItems(ValueOwners.MAX_HIT_COUNT))
                        .thenAcceptBoth(claimOwners, (hits, _) -> {
                            if (hits.size() < ValueOwners.MAX_HIT_COUNT) {
                                valueOwners.addOwners(labels, key, members, hits);
                            }
                        });
    }

    ValueOwners getValueOwners() {
        return valueOwners;
    }

    /** Returns the vertices of the snapshot that have one of {@code values} in any spelling, from the postings. */
    CompletableFuture<List<VertexRecord>> findStoredOwners(IndexDefinition index, List<Object> values) {
        VertexQuery query = new VertexQuery(
                IndexDefinition.listAcceptedLabels(List.of(index)), List.of(), true, index.properties());
        VertexSearch search = new VertexSearch(query, null, null, SearchPlanner.planOwnerSearch(index, values));
        return findStored(snapshot, search, query, IndexPages.MAX_PAGE_SIZE)
                .thenCompose(page -> page.collectItems(Integer.MAX_VALUE));
    }

    private CompletableFuture<Page<VertexRecord>> findClaimOwners(
            WriteState writeState, VertexSearch search, List<ClaimKey> claims) {
        CompletableFuture<?> checked = isInteractive
                ? findStoredWhole(writeState, search, claims.size())
                        .thenCompose(_ -> compareWrittenVertices(
                                writeState,
                                writeState.writes().getWrittenValues().findCandidates(search.query.filters(), null),
                                search))
                : CompletableFuture.completedFuture(null);
        return checked.thenCompose(unchanged -> writeState.readClaims(claims))
                .thenCompose(owners -> {
                    Set<ElementId> candidates = decodeOwners(owners);
                    claims.forEach(
                            claim -> candidates.addAll(writeState.writes().getClaimCandidates(claim)));
                    if (!search.listCompositeKeys().isEmpty()) {
                        // The transaction may have given a vertex only some components of a composite value.
                        candidates.addAll(
                                writeState.writes().getWrittenValues().findCandidates(search.query.filters(), null));
                    }
                    return testCandidates(writeState, candidates, search);
                })
                .thenApply(records -> Page.ofLast(removeNulls(records)));
    }

    private CompletableFuture<Page<VertexRecord>> findStoredWhole(
            WriteState writeState, VertexSearch search, int expectedCount) {
        VertexQuery query = search.query;
        List<VertexRecord> known = search.order == null ? valueOwners.findMatches(query) : null;
        if (known != null) {
            return CompletableFuture.completedFuture(Page.ofLast(known));
        }
        VertexQuery wholeQuery = new VertexQuery(query.labels(), query.filters(), true, null);
        return isInteractive
                ? SearchComparison.searchAndCompare(
                        snapshot,
                        source -> findStored(source, search, wholeQuery, expectedCount),
                        (hit, latest) -> compareHit(writeState.reads(), hit, latest))
                : findStored(snapshot, search, wholeQuery, expectedCount);
    }

    /** Returns whether both are one vertex. Later steps may filter or sort by any key, so they must not read one that differs. */
    private static boolean compareHit(ReadSet reads, VertexRecord hit, VertexRecord latest) {
        if (!hit.id().equals(latest.id()) || !hit.label().equals(latest.label())) {
            return false;
        }
        Stream.concat(hit.properties().keySet().stream(), latest.properties().keySet().stream())
                .filter(key -> !hit.getValues(key).equals(latest.getValues(key)))
                .forEach(key -> reads.getStaleReadGuard().addStaleKey(hit.id(), key));
        return true;
    }

    private CompletableFuture<Page<VertexRecord>> findStored(
            Snapshot source, VertexSearch search, VertexQuery query, int expectedCount) {
        if (search.claims != null) {
            return source.readClaims(search.claims)
                    .thenCompose(owners -> source.readVertices(List.copyOf(decodeOwners(owners)), query))
                    .thenApply(records -> Page.ofLast(removeNulls(records)));
        }
        if (search.indexPlan == null) {
            return Scan.scanVertices(source, query);
        }
        return IndexPages.readFirstPage(
                indexClient, source, search.indexPlan, query.propertyKeys(), expectedCount, search.pageSizes);
    }

    /** Returns a superset of the ids of the matches of {@code search}, which uses claims. A read-only transaction reads no vertex for it. */
    CompletableFuture<Set<ElementId>> findOwnerIds(VertexSearch search) {
        return state == null
                ? snapshot.readClaims(Objects.requireNonNull(search.claims)).thenApply(VertexFinder::decodeOwners)
                : findVertices(search, 1)
                        .thenApply(page -> page.items().stream()
                                .map(VertexRecord::id)
                                .collect(Collectors.toCollection(LinkedHashSet::new)));
    }

    private static List<VertexRecord> applyWrites(
            WriteState state, List<VertexRecord> hits, Set<ElementId> skippedIds, VertexSearch search) {
        state.cache().addVertices(hits);
        List<VertexRecord> visible = new ArrayList<>(hits.size());
        for (VertexRecord hit : hits) {
            VertexRecord current =
                    skippedIds.contains(hit.id()) ? null : state.applyWrites(hit.id(), hit, search.query);
            if (current != null && search.accepts(current)) {
                visible.add(current);
            }
        }
        return visible;
    }

    private static Set<ElementId> decodeOwners(List<byte[]> owners) {
        Set<ElementId> ids = new LinkedHashSet<>();
        for (byte[] owner : owners) {
            ids.addAll(ClaimOwners.VERTICES.decode(owner));
        }
        return ids;
    }

    private static List<VertexRecord> removeNulls(List<@Nullable VertexRecord> records) {
        List<VertexRecord> present = new ArrayList<>(records.size());
        for (VertexRecord record : records) {
            if (record != null) {
                present.add(record);
            }
        }
        return present;
    }
}
