package io.stratagraph.protocol.cluster;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.cluster.ExpelledNodes.NameList;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file in which a front server or index node, which stores no cluster map, keeps the {@link ExpelledNodes} across a restart. */
public final class ExpelledNodesFile {
    /** {@code voters} are the replicas of the metadata partition that have the history in which the names are expelled. */
    record Content(NameList list, List<NodeInfo> voters) {
        static final Content EMPTY = new Content(NameList.EMPTY, List.of());

        static Content of(ClusterMap map) {
            NameList list = NameList.of(map);
            return list.names().isEmpty()
                    ? EMPTY
                    : new Content(
                            list,
                            map.nodes().stream()
                                    .filter(node -> map.metadata().replicas().contains(node.name())
                                            && !list.names().contains(node.name()))
                                    .toList());
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(ExpelledNodesFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final Codec<Content> CODEC =
            Codecs.forType(Content.class).withFormatVersion("expelled-nodes file", FORMAT_VERSION);
    private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final RecordFile<Content> file;
    private Content stored;
    private boolean isWriting;

    private ExpelledNodesFile(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
        this.file = new RecordFile<>(runtime, "expelled-nodes", CODEC);
        this.stored = readContent(file);
    }

    /** The next map restores the content of a file that cannot be read. */
    private static Content readContent(RecordFile<Content> file) {
        try {
            return file.readValue(() -> new MalformedDataException("its checksum is wrong"))
                    .orElse(Content.EMPTY);
        } catch (UncheckedIOException | MalformedDataException e) {
            LOG.warn("Ignoring the expelled-nodes file: {}", e.getMessage());
            return Content.EMPTY;
        }
    }

    /** Makes {@code view}, which must not have started, ignore the stored nodes until its first map arrives. */
    public static ExpelledNodesFile loadInto(NodeRuntime runtime, ClusterView view) {
        ExpelledNodesFile opened = new ExpelledNodesFile(runtime, view);
        view.ignoreExpelledNodes(opened.stored.list());
        return opened;
    }

    /** Keeps the file up to date with the view's maps. One view per process does so. */
    public void startRecording() {
        view.addListener(_ -> writeIfChanged());
        schedulePoll();
    }

    private void schedulePoll() {
        if (!stored.voters().isEmpty()) {
            runtime.getLoop().schedule(POLL_PERIOD_NANOS, this::pollVoters);
        }
    }

    /**
     * A decommission is undone if the disks of all stored voters have returned to copies from before it. No map arrives then
     * while its node is ignored. A voter that is silent or has no map may still have the later history.
     */
    private void pollVoters() {
        if (view.getMap().isPlaced()) {
            return;
        }
        NameList list = stored.list();
        Futures.collectAll(stored.voters().stream().map(this::fetchStoredMap).toList())
                .thenAccept(maps -> {
                    if (!view.getMap().isPlaced()
                            && maps.stream()
                                    .allMatch(map ->
                                            map.isPlaced() && map.clusterId().equals(list.clusterId()))) {
                        List<String> names = list.names().stream()
                                .filter(name -> maps.stream()
                                        .anyMatch(map -> map.listExpelledNames().contains(name)))
                                .toList();
                        view.ignoreExpelledNodes(new NameList(list.clusterId(), names));
                    }
                    schedulePoll();
                });
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<ClusterMap> fetchStoredMap(NodeInfo voter) {
        NodeAddress address = Objects.requireNonNullElse(view.findAddress(voter.name()), voter.address());
        return runtime.getRpc()
                .call(address, RecoveryMethods.GET_STORED_MAP, null, POLL_PERIOD_NANOS)
                .exceptionally(_ -> ClusterMap.EMPTY);
    }

    private void writeIfChanged() {
        ClusterMap map = view.getMap();
        Content content = Content.of(map);
        if (isWriting || !map.recovery().isMapConfirmed() || content.equals(stored)) {
            return;
        }
        isWriting = true;
        Futures.callSafely(() -> file.writeValue(content)).whenComplete((_, error) -> {
            isWriting = false;
            if (error != null) {
                LOG.warn(
                        "The expelled-nodes file is outdated until a later cluster map is stored: {}",
                        Futures.unwrap(error).getMessage());
                return;
            }
            stored = content;
            writeIfChanged();
        });
    }
}
