package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.EdgeRanges;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.StoredEntry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The versioned graph of one partition replica: committed state only, without locks or pending writes. Used only on the
 * node's loop.
 *
 * <p>Commits may apply out of version order. The caller's locks guarantee that two such commits touch different keys,
 * or are both blind writes of a property, where the highest version wins. What {@link #apply} stores and emits depends
 * only on the sequence of calls, never on caches or history, so all replicas agree.
 *
 * <p>The store never writes to disk itself. The caller repeats {@link #captureDirtyState}, writes the result atomically
 * with its applied index on any thread, and calls {@link #markWritten}. History is in memory only: after a restart, or
 * after installing a Raft snapshot, the caller opens a new instance, which refuses snapshots older than its state.
 */
public final class GraphStore implements AutoCloseable {
    /** About a millisecond of work. */
    private static final int MAX_SCAN_PAGE_ENTRIES = 2048;

    private final GraphEngine engine;
    private final KeyLayout layout;
    private final StoredMetadata metadata;
    private final VersionedStore store;
    private final NameDictionary names;
    private final EdgeLayouts edgeLayouts;
    private final VertexTable vertices;
    private final SearchMatcher searchMatcher;
    private final EdgeTable edges;
    private final EdgeIntents edgeIntents = new EdgeIntents();
    private final ClaimTable claims;
    private final MarkedVertices marks;
    private final InvalidExpiryTimes invalidExpiryTimes = new InvalidExpiryTimes();
    private long addedElementCount;
    private final AdjacencyReader adjacency;
    private final EdgeOrderMigration migration;
    private final DroppedClaimSweep claimSweep;
    private final BatchReader batchReader;
    private final UnitCache cache;
    private final ClaimExpiryQueue claimExpiry;
    private final WriteCosts writeCosts;
    private final IntentSizes intentSizes;
    private final CommitLoader commitLoader;
    private final CommitPrefetcher prefetcher;
    private final CacheWarmer warmer;

    /** As of the last write-back; see {@link LabelWriter}. */
    private byte[] firstUncountedKey;

    /** The calls of {@link #recountLabels} that await the next write-back, and those that await the current one. */
    private @Nullable CompletableFuture<Void> requestedRecount;

    private @Nullable CompletableFuture<Void> capturedRecount;

    /** Until a recount; such a store has nothing to count. */
    private boolean wasOpenedEmpty;

    private Schema currentSchema = Schema.EMPTY;
    private boolean derivesIntents = true;
    private boolean isDiscarded;

    GraphStore(GraphEngine engine, KeyLayout layout, UnitCache cache) {
        this.engine = engine;
        this.layout = layout;
        this.cache = cache;
        EventLoop loop = engine.getLoop();
        KeyValueStore disk = engine.getStateStore();
        metadata = new StoredMetadata(layout);
        store = new VersionedStore(engine, layout, cache, metadata.readMaxTimestamp(disk));
        wasOpenedEmpty = store.getMaxTimestamp() == 0;
        firstUncountedKey = metadata.readFirstUncountedKey(disk);
        names = new NameDictionary(metadata.readNames(disk), (name, token) -> metadata.writeName(store, name, token));
        edgeLayouts = new EdgeLayouts(
                layout,
                metadata.readEdgeLayouts(disk),
                loop.getRandom().nextLong(),
                state -> metadata.writeEdgeLayouts(store, state));
        vertices = new VertexTable(loop, store, layout, names);
        searchMatcher = new SearchMatcher(store, layout, names);
        edges = new EdgeTable(store, layout, names, edgeLayouts);
        claimExpiry = new ClaimExpiryQueue(store, layout);
        claims = new ClaimTable(store, layout, claimExpiry);
        marks = new MarkedVertices(loop, store, metadata, disk);
        adjacency = new AdjacencyReader(store, layout, names, edgeLayouts);
        batchReader = new BatchReader(loop, store, cache, layout, names, this::compileTemplate);
        writeCosts = new WriteCosts(vertices, names);
        intentSizes = new IntentSizes(vertices);
        commitLoader = new CommitLoader(store, layout, vertices, edges, writeCosts);
        prefetcher = new CommitPrefetcher(cache, layout, edges);
        warmer = new CacheWarmer(loop, engine.getDiskReads(), disk, layout, store, cache, engine.getWarmingBudget());
        migration = new EdgeOrderMigration(loop, store, layout, edgeLayouts, edges);
        claimSweep = new DroppedClaimSweep(
                loop,
                store,
                layout,
                claims,
                metadata.readSweptIndexCount(disk),
                count -> metadata.writeSweptIndexCount(store, count));
        migration.restart();
    }

    /** Sets the schema for later commits. A changed edge order starts a background migration of existing edges. */
    public void setSchema(Schema schema) {
        if (isDiscarded) {
            return;
        }
        currentSchema = schema;
        setDerivesIntents(derivesIntents);
        intentSizes.setSchema(schema);
        claims.setSchema(schema);
        claimSweep.setSchema(schema);
        invalidExpiryTimes.setSchema(schema);
        if (edgeLayouts.setOrders(schema.edgeOrders(), names)) {
            migration.restart();
        }
    }

    /** While {@code isEnabled} is false, {@link #apply} computes no index keys and emits no intent record. */
    public void setDerivesIntents(boolean isEnabled) {
        derivesIntents = isEnabled;
        vertices.setSchema(isEnabled ? currentSchema : Schema.EMPTY);
        edgeIntents.setSchema(isEnabled ? currentSchema : Schema.EMPTY);
    }

    /** Returns true while some edges are not yet stored in the schema's edge order. Reads are right meanwhile. */
    boolean isMigratingEdgeOrder() {
        return edgeLayouts.isMigrating();
    }

    /**
     * Applies the validated mutations of one commit in order, and passes their intent records to {@code intents}. The cost
     * is linear if the edge removals are consecutive, and the property writes of each vertex are.
     */
    public void apply(Version version, List<Mutation> mutations, Consumer<IntentRecord> intents) {
        long timestamp = version.commitTimestamp();
        for (int index = 0; index < mutations.size(); ) {
            int nextIndex = index + 1;
            switch (mutations.get(index)) {
                case Mutation.AddEdge add -> {
                    edges.add(add.half(), add.edge(), timestamp);
                    addedElementCount += add.half() == Direction.OUT ? 1 : 0;
                }
                case Mutation.SetProperty _ -> nextIndex = vertices.setProperties(mutations, index, version, intents);
                case Mutation.CreateVertex create -> {
                    vertices.create(create.vertex(), timestamp, intents);
                    addedElementCount++;
                }
                case Mutation.PutClaim claim -> claims.put(claim, timestamp);
                case Mutation.RemoveEdge _ -> nextIndex = edges.removeAll(mutations, index, timestamp);
                case Mutation.DropVertex drop -> {
                    vertices.drop(drop.vertex(), timestamp, intents);
                    marks.removeMark(drop.vertex(), timestamp);
                }
                case Mutation.MarkVertex mark -> marks.applyMark(mark, timestamp);
                case Mutation.RemoveClaim claim -> claims.remove(claim.key(), timestamp);
            }
            edgeIntents.deriveIntents(mutations, index, nextIndex, timestamp, intents);
            index = nextIndex;
        }
    }

    /** Emits a superset of the postings that the uncommitted {@code mutations} would make live, with timestamp 0. */
    public void derivePendingPostings(List<Mutation> mutations, Consumer<IntentRecord> postings) {
        vertices.derivePendingPostings(mutations, postings);
        edgeIntents.derivePendingPostings(mutations, postings);
    }

    /** Returns whether {@link #derivePendingPostings} would split more text than {@code maxCost}; see {@link TextKeyCache}. */
    public boolean exceedsPendingTextCost(List<Mutation> mutations, int maxCost) {
        return TextKeyCache.exceedsCost(vertices.listTexts(mutations, false), maxCost);
    }

    /** Returns the names of this replica. The caller must assign no token. */
    public NameDictionary getNames() {
        return names;
    }

    /** Returns the labels whose edges are not all stored in the schema's edge order yet. */
    public List<String> listMigratingLabels() {
        return edgeLayouts.listMigratingLabels();
    }

    public IntentSizes getIntentSizes() {
        return intentSizes;
    }

    public TextKeyCache getTextKeys() {
        return vertices.getTextKeys();
    }

    /**
     * Returns the first of {@code conditions} whose keys a commit above {@code timestamp} wrote, or for which history cannot
     * tell, or that assumes an absent vertex. Returns null if all of them hold. See {@link #loadAssumedRows}.
     */
    public @Nullable ReadCondition findChangedCondition(List<ReadCondition> conditions, long timestamp) {
        Map<ByteBuffer, Set<ElementId>> changedNeighbors = new HashMap<>();
        Map<ReadCondition.Adjacency, Set<EdgeKey>> changedEdges = new HashMap<>();
        for (ReadCondition condition : conditions) {
            if (hasChangedSince(condition, timestamp, changedNeighbors, changedEdges)) {
                return condition;
            }
        }
        return null;
    }

    private boolean hasChangedSince(
            ReadCondition condition,
            long timestamp,
            Map<ByteBuffer, Set<ElementId>> changedNeighbors,
            Map<ReadCondition.Adjacency, Set<EdgeKey>> changedEdges) {
        return switch (condition) {
            case ReadCondition.VertexExistence read -> vertices.hasExistenceChangedSince(read.vertex(), timestamp);
            case ReadCondition.AssumedVertex assumed ->
                !containsVertex(assumed.vertex()) || vertices.hasExistenceChangedSince(assumed.vertex(), timestamp);
            case ReadCondition.Property read -> vertices.hasChangedSince(read.vertex(), timestamp, read.key()::equals);
            case ReadCondition.AllProperties read ->
                vertices.hasChangedSince(
                        read.vertex(), timestamp, key -> !read.excludedKeys().contains(key));
            case ReadCondition.Adjacency read -> edges.hasChangedSince(read, timestamp, changedNeighbors);
            case ReadCondition.AdjacencyRange read ->
                hasEdgeChangedSince(
                        read.list(),
                        timestamp,
                        edge -> EdgeRanges.coversEdge(read, read.list().direction(), edge));
            case ReadCondition.EdgeHalf read -> edges.hasChangedSince(read, timestamp, changedEdges);
            case ReadCondition.Claim read -> claims.hasChangedSince(read.key(), timestamp);
        };
    }

    /**
     * Returns whether a commit above {@code timestamp} added or removed an edge that {@code condition} covers and {@code
     * isRelevant} accepts, or history cannot tell.
     */
    public boolean hasEdgeChangedSince(
            ReadCondition.Adjacency condition, long timestamp, Predicate<EdgeRecord> isRelevant) {
        return edges.hasEdgeChangedSince(condition, timestamp, isRelevant);
    }

    /**
     * Returns the key of the edge at which {@code read} reaches its limit at {@code vertex} and {@code timestamp}, or null if the
     * cache cannot tell. Adding an edge whose {@link #findEdgeKey} is higher, in unsigned order, cannot change the result.
     */
    public byte @Nullable [] findLimitKey(ReadOperation.Adjacency read, ElementId vertex, long timestamp) {
        return adjacency.findLimitKey(read, vertex, timestamp);
    }

    /** Completes when what {@link #findLimitKey} needs for {@code operation} is cached, which may be at once. Never fails. */
    public CompletableFuture<Void> loadLimitKeys(ReadOperation operation, RequestContext context) {
        if (!(operation instanceof ReadOperation.Adjacency read) || !AdjacencyReader.hasLimitKey(read)) {
            return CompletableFuture.completedFuture(null);
        }
        AdjacencyQuery query = read.query();
        AdjacencyQuery count =
                AdjacencyQuery.of(query.direction(), query.labels(), query.limit(), AdjacencyQuery.Output.COUNT);
        return readAsync(new ReadOperation.Adjacency(count, read.ids(), null), Long.MAX_VALUE, context)
                .handle((_, _) -> null);
    }

    /** Returns the key that a new edge half gets until the schema changes, or null if the edge has a new label or property key. */
    public byte @Nullable [] findEdgeKey(Direction half, EdgeRecord edge) {
        return edges.findKey(half, edge);
    }

    /**
     * Loads the vertices that {@code mutations} write, so that {@link #containsVertex}, {@link #getVertexBytes} and {@link
     * #findOversizedVertex} don't block on the disk. Returns null if all of them are cached.
     */
    public @Nullable LoadedKeys loadRows(List<Mutation> mutations, int maxVertexBytes) {
        return commitLoader.loadRows(mutations, maxVertexBytes);
    }

    /** Loads the vertices that {@code conditions} assume, so that validating them does not block. Returns null if all of them are cached. */
    public @Nullable LoadedKeys loadAssumedRows(List<ReadCondition> conditions) {
        return commitLoader.loadAssumedRows(conditions);
    }

    /** Returns whether the vertex exists after all applied commits. */
    public boolean containsVertex(ElementId id) {
        return getVertexBytes(id) > 0;
    }

    /** Returns the stored size of a vertex's label and properties after all applied commits, or 0 if it does not exist. */
    public int getVertexBytes(ElementId id) {
        return vertices.getRowLength(id);
    }

    /** Returns a vertex that {@code mutations} would make larger than both {@code maxVertexBytes} and its present size, or null. */
    public @Nullable ElementId findOversizedVertex(List<Mutation> mutations, int maxVertexBytes) {
        return writeCosts.findOversizedVertex(mutations, maxVertexBytes);
    }

    /**
     * Reads the applied commits at or below {@code timestamp}, in slices and without blocking the loop. The results of keys are
     * charged to the memory of {@code context}. Fails with its cancellation, or as {@code RETRYABLE} if the history that the
     * read needs was collected or too many reads wait for the disk.
     */
    public CompletableFuture<ReadResult> readAsync(ReadOperation operation, long timestamp, RequestContext context) {
        CompletableFuture<ReadResult> result = new CompletableFuture<>();
        try {
            store.checkReadable(timestamp);
            Futures.forward(
                    switch (operation) {
                        case ReadOperation.Vertices _, ReadOperation.Adjacency _, ReadOperation.Claims _ ->
                            readKeys(operation, timestamp, context);
                        case ReadOperation.VertexScan scan ->
                            scanPage(KeySpace.VERTEX, timestamp, context, scanner -> scanner.scanVertices(scan));
                        case ReadOperation.EdgeScan scan -> scanEdges(scan, timestamp, context);
                        case ReadOperation.EdgeCount count -> countEdges(count, timestamp, context);
                    },
                    result);
        } catch (StratagraphException e) {
            result.completeExceptionally(e);
        }
        return result;
    }

    /**
     * Returns the result that a read of keys would have if {@code writes} were applied. Returns null if that takes the disk, too
     * long or collected history, or if {@link UnappliedChanges} cannot hold the writes.
     */
    public @Nullable ReadResult tryReadWithWrites(
            ReadOperation operation, long timestamp, List<UnappliedWrite> writes) {
        ReadProgress progress = new ReadProgress();
        progress.unapplied = UnappliedChanges.encodeWrites(writes, vertices, edges, names);
        if (progress.unapplied == null) {
            return null;
        }
        try {
            store.checkReadable(timestamp);
            KeyReader reader = compileTemplate(operation);
            ProbedUnits units = createUnits(reader, operation);
            ByteWriter output = new ByteWriter();
            return batchReader.tryWriteResults(reader, units, 0, units.getKeyCount(), timestamp, progress, output)
                    ? new ReadResult.KeyResults(output.getBuffer(), 0, output.getSize())
                    : null;
        } catch (StratagraphException reportedByReadAsync) {
            return null;
        }
    }

    /** Reads one page at {@code timestamp}, off the loop. Throws or fails as {@link #readAsync} does. */
    public CompletableFuture<ReadResult> scanExpired(ExpiryMethods.ExpiryScan scan, long timestamp) {
        store.checkReadable(timestamp);
        store.checkDiskCapacity(WorkClass.BACKGROUND);
        ExpiryScanner scanner = new ExpiryScanner(layout, names.getReadOnlyCopy(), scan);
        return store.scanAsync(
                        KeyRange.ofSpace(layout, scanner.getSpace()),
                        timestamp,
                        WorkClass.BACKGROUND,
                        null,
                        scanner::readPage)
                .thenApply(page -> {
                    invalidExpiryTimes.recordPage(page, scan.rules());
                    return page.expired();
                });
    }

    /** Returns the number of vertices and outgoing edges added since this store was opened. */
    public long getAddedElementCount() {
        return addedElementCount;
    }

    public InvalidExpiryTimes getInvalidExpiryTimes() {
        return invalidExpiryTimes;
    }

    public ChangedUnits getChangedUnits() {
        return new ChangedUnits(store, layout);
    }

    public SearchMatcher getSearchMatcher() {
        return searchMatcher;
    }

    public MarkedVertices getMarkedVertices() {
        return marks;
    }

    public BatchReader getBatchReader() {
        return batchReader;
    }

    /** Makes a {@link #loadForApply} and an {@link #apply} of {@code mutations} cheaper, if they follow soon. */
    public void prefetchUnits(List<Mutation> mutations) {
        prefetcher.prefetchUnits(mutations);
    }

    /** Loads what {@link #apply} reads, apart from {@linkplain #loadLargeRows large rows}. Returns null if all of it is cached. */
    public @Nullable LoadedKeys loadForApply(List<Mutation> mutations) {
        return commitLoader.loadForApply(mutations);
    }

    /** Loads the {@linkplain LoadedKeys#hasLargeRows large rows} of {@code loaded} in full. */
    public LoadedKeys loadLargeRows(LoadedKeys loaded) {
        return commitLoader.loadLargeRows(loaded);
    }

    /** Returns null if {@link #expireClaims} needs no disk read, or else a future after which to ask again. */
    public @Nullable CompletableFuture<Void> loadExpiredClaims(long timestamp) {
        return isDiscarded ? null : claimExpiry.loadExpired(timestamp);
    }

    /**
     * Returns the applied commits at or below {@code timestamp} as a snapshot that history collection does not affect.
     * {@link Long#MAX_VALUE} selects all applied commits.
     */
    public GraphSnapshot pin(long timestamp) {
        return pinSpaces(timestamp, KeySpace.VERTEX, KeySpace.OUT_EDGE, KeySpace.IN_EDGE, KeySpace.CLAIM);
    }

    /** Like {@link #pin} for all applied commits, and cheaper. Only the postings of the result may be read. */
    public GraphSnapshot pinNewestPostings() {
        return edgeIntents.hasIndexes()
                ? pinSpaces(Long.MAX_VALUE, KeySpace.VERTEX, KeySpace.OUT_EDGE)
                : pinSpaces(Long.MAX_VALUE, KeySpace.VERTEX);
    }

    private GraphSnapshot pinSpaces(long timestamp, KeySpace... spaces) {
        store.checkReadable(timestamp);
        NavigableMap<byte[], byte @Nullable []> overlay = Overlay.create();
        StoreView view = store.createLoopView(timestamp);
        for (KeySpace space : spaces) {
            NavigableMap<byte[], byte @Nullable []> changes = view.createOverlay(KeyRange.ofSpace(layout, space));
            overlay.putAll(changes);
            if (space == KeySpace.OUT_EDGE) {
                overlay.putAll(new EdgeFormat(layout, names).deriveLookupKeys(changes));
            }
        }
        return new GraphSnapshot(
                engine.getStateStore().createSnapshot(),
                overlay,
                layout,
                names.getReadOnlyCopy(),
                marks.listVerticesAt(timestamp),
                edgeLayouts.copyEpochs(timestamp));
    }

    /** Only a leader serves reads, which decides what the cache loads and keeps. */
    public void setLeader(boolean leader) {
        warmer.setLeader(leader);
        if (!leader && !cache.isStandby()) {
            store.removeKeyFilters();
        }
        cache.setStandby(!leader);
    }

    /** Returns whether the last call of {@link #setLeader} said that this replica serves no reads. */
    public boolean isStandby() {
        return cache.isStandby();
    }

    /** Loads the partition into the unused part of the cache once, without waiting for reads that miss. */
    public void preloadCache() {
        warmer.requestPreload();
    }

    public boolean isPreloading() {
        return warmer.isPreloading();
    }

    /** Frees the history that only snapshots below {@code floorTimestamp} need, and refuses those from now on. */
    public void collectHistory(long floorTimestamp) {
        store.raiseFloor(floorTimestamp);
        marks.collectHistory(floorTimestamp);
    }

    /** Removes up to a few thousand claims that expire below {@code timestamp}. Call it at the same log entry everywhere. */
    public void expireClaims(long timestamp) {
        if (!isDiscarded) {
            claims.expire(timestamp);
        }
    }

    /** Returns whether {@link #expireClaims} may have more claims to remove below {@code timestamp}. */
    public boolean mayHaveExpiredClaims(long timestamp) {
        return !isDiscarded && claimExpiry.mayHaveExpired(timestamp);
    }

    /** Returns the memory held by changes that are not yet written. It can grow without {@link #apply}, too. */
    public long getDirtyBytes() {
        return isDiscarded ? 0 : store.getDirtyBytes();
    }

    /** Returns every change since the last {@link #markWritten}, without copying. */
    public DirtyState captureDirtyState() {
        capturedRecount = requestedRecount;
        requestedRecount = null;
        return store.captureDirtyState(
                new StoredEntry(metadata.getHeaderKey(), StoredMetadata.encodeHeader(store.getMaxTimestamp())),
                new LookupKeyWriter(engine.getStateStore(), layout, new EdgeFormat(layout, names.getReadOnlyCopy())),
                new LabelWriter(engine.getStateStore(), layout, firstUncountedKey, capturedRecount != null));
    }

    /** Records that the state store holds {@code state}, and drops the oldest history beyond this replica's budget. */
    public void markWritten(DirtyState state) {
        store.markWritten(state);
        firstUncountedKey = state.getFirstUncountedKey();
        if (capturedRecount != null) {
            wasOpenedEmpty = false;
            Futures.forward(engine.getStateStore().flush(), capturedRecount);
            capturedRecount = null;
        }
        store.limitHistory(engine.getHistoryBytesPerStore());
    }

    /** Discards dirty state and stops background work. */
    @Override
    public void close() {
        store.close();
        migration.stop();
        claimSweep.stop();
        warmer.stop();
        engine.release(this);
    }

    /** Like {@link #close}, for a replica that continues without commits. The caller deletes the keys, and writes no further state. */
    public void discard() {
        isDiscarded = true;
        collectHistory(Long.MAX_VALUE);
        close();
    }

    public boolean isDiscarded() {
        return isDiscarded;
    }

    /** Returns 100 once all edges are stored in the schema's edge order, and until then the share that was visited. */
    public int getEdgeOrderPercent() {
        return isMigratingEdgeOrder() ? Math.min(99, (int) (100 * migration.getProgress(layout))) : 100;
    }

    /** Returns 100 once the data of release 0.1.0 has its label keys and counts. Each write-back advances it. */
    public int getCountedPercent() {
        if (requestedRecount != null && !isDiscarded) {
            return 0;
        }
        return isDiscarded || wasOpenedEmpty ? 100 : LabelWriter.getCountedPercent(layout, firstUncountedKey);
    }

    /** Makes the next write-back discard the label keys and counts, which later ones derive again. Completes when that is durable. */
    public CompletableFuture<Void> recountLabels() {
        if (requestedRecount == null) {
            requestedRecount = new CompletableFuture<>();
        }
        return requestedRecount.copy();
    }

    /** Reads the counts as of the last write-back. Fails as {@code RETRYABLE} while {@link #getCountedPercent} is below 100. */
    public CompletableFuture<LabelCounts> readLabelCounts() {
        return engine.readStateStore(() -> {
                    try (KeyValueSnapshot disk = engine.getStateStore().createSnapshot()) {
                        return new LabelKeys(disk, layout)
                                .readCounts(new NameDictionary(metadata.readNames(disk), (_, _) -> {}));
                    }
                })
                .thenApply(counts -> {
                    store.checkReadable(Long.MAX_VALUE);
                    return counts;
                });
    }

    VersionedStore getVersionedStore() {
        return store;
    }

    private KeyReader compileTemplate(ReadOperation template) {
        return switch (template) {
            case ReadOperation.Vertices read -> new VertexReader(read.query(), store, names);
            case ReadOperation.Adjacency read -> adjacency.createReader(read.query(), read.cursor());
            case ReadOperation.Claims _ -> claims.createReader();
            case ReadOperation.VertexScan _, ReadOperation.EdgeScan _, ReadOperation.EdgeCount _ ->
                throw new MalformedDataException("A batch of reads has a scan");
        };
    }

    private CompletableFuture<ReadResult> readKeys(ReadOperation operation, long timestamp, RequestContext context) {
        KeyReader reader = compileTemplate(operation);
        return PendingRead.start(engine.getLoop(), store, reader, createUnits(reader, operation), timestamp, context)
                .thenApply(results -> results);
    }

    private ProbedUnits createUnits(KeyReader reader, ReadOperation operation) {
        ProbedUnits units =
                new ProbedUnits(store, cache, layout, operation.getKeys().size());
        units.setKeys(reader.space, operation.getKeys());
        return units;
    }

    private <T> CompletableFuture<T> scanPage(
            KeySpace space, long timestamp, RequestContext context, Function<GraphScanner, T> pageReader) {
        store.checkDiskCapacity(WorkClass.BACKGROUND);
        NameDictionary sharedNames = names.getReadOnlyCopy();
        return store.scanAsync(
                KeyRange.ofSpace(layout, space),
                timestamp,
                WorkClass.BACKGROUND,
                context,
                view -> pageReader.apply(new GraphScanner(layout, sharedNames, view::scan, MAX_SCAN_PAGE_ENTRIES)));
    }

    private CompletableFuture<ReadResult> countEdges(
            ReadOperation.EdgeCount count, long timestamp, RequestContext context) {
        store.checkDiskCapacity(WorkClass.BACKGROUND);
        byte[][] labels = names.getReadOnlyCopy()
                .encodeAll(count.labels().stream().distinct().toList());
        return store.scanAsync(
                KeyRange.ofSpace(layout, KeySpace.OUT_EDGE),
                timestamp,
                WorkClass.BACKGROUND,
                context,
                view -> new ReadResult.EdgeCount(view.countEdges(labels)));
    }

    /** The cursor is the next key and the epoch of {@link EdgeLayouts} in the state that was scanned. */
    private CompletableFuture<ReadResult> scanEdges(
            ReadOperation.EdgeScan scan, long timestamp, RequestContext context) {
        byte[] startKey = scan.cursor() == null ? null : decodeEdgeCursor(scan.cursor(), timestamp);
        ToLongFunction<byte[]> epochs = edgeLayouts.copyEpochs(timestamp);
        return scanPage(KeySpace.OUT_EDGE, timestamp, context, scanner -> {
            ReadResult.EdgeScan page = scanner.scanEdges(scan, startKey);
            if (page.cursor() == null) {
                return page;
            }
            ByteWriter cursor = new ByteWriter();
            cursor.writeBytes(page.cursor());
            cursor.writeLong(epochs.applyAsLong(page.cursor()));
            return new ReadResult.EdgeScan(page.edges(), page.examinedCount(), cursor.toByteArray());
        });
    }

    private byte[] decodeEdgeCursor(byte[] cursor, long timestamp) {
        ByteReader reader = new ByteReader(cursor);
        byte[] startKey = reader.readBytes();
        edgeLayouts.checkEpoch(startKey, timestamp, reader.readLong());
        return startKey;
    }
}
