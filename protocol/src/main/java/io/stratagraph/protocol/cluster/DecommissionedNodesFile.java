package io.stratagraph.protocol.cluster;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.cluster.DecommissionedNodes.NameList;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file in which a front server or index node, which stores no cluster map, keeps the {@link DecommissionedNodes} across a restart. */
public final class DecommissionedNodesFile {
    private static final Logger LOG = LoggerFactory.getLogger(DecommissionedNodesFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final Codec<NameList> CODEC =
            Codecs.forType(NameList.class).withFormatVersion("expelled-nodes file", FORMAT_VERSION);

    private final ClusterView view;
    private final RecordFile<NameList> file;
    private NameList stored;
    private boolean isWriting;

    private DecommissionedNodesFile(NodeRuntime runtime, ClusterView view) {
        this.view = view;
        this.file = new RecordFile<>(runtime, "expelled-nodes", CODEC);
        this.stored = readContent(file);
    }

    /** The next map restores the content of a file that cannot be read. */
    private static NameList readContent(RecordFile<NameList> file) {
        try {
            return file.readValue(() -> new MalformedDataException("its checksum is wrong"))
                    .orElse(NameList.EMPTY);
        } catch (UncheckedIOException | MalformedDataException e) {
            LOG.warn("Ignoring the expelled-nodes file: {}", e.getMessage());
            return NameList.EMPTY;
        }
    }

    /** Makes {@code view}, which must not have started, ignore the stored nodes until its first map arrives. */
    public static DecommissionedNodesFile loadInto(NodeRuntime runtime, ClusterView view) {
        DecommissionedNodesFile opened = new DecommissionedNodesFile(runtime, view);
        view.ignoreDecommissionedNodes(opened.stored);
        return opened;
    }

    /** Keeps the file up to date with the view's maps. One view per process does so. */
    public void startRecording() {
        view.addListener(_ -> writeIfChanged());
    }

    private void writeIfChanged() {
        ClusterMap map = view.getMap();
        NameList content = NameList.of(map);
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
