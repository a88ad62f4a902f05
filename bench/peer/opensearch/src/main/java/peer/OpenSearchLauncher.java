package peer;

import java.util.List;
import java.util.Map;
import org.opensearch.common.settings.Settings;
import org.opensearch.node.InternalSettingsPreparer;
import org.opensearch.node.Node;
import org.opensearch.painless.PainlessPlugin;
import org.opensearch.transport.Netty4Plugin;

/** Starts one OpenSearch node from Maven artifacts. Arguments: home_directory bind_address http_port. */
public final class OpenSearchLauncher extends Node {
    private OpenSearchLauncher(Settings settings) {
        super(InternalSettingsPreparer.prepareEnvironment(settings, Map.of(), null, () -> "index0"),
                List.of(Netty4Plugin.class, PainlessPlugin.class), true);
    }

    public static void main(String[] arguments) throws Exception {
        new OpenSearchLauncher(Settings.builder()
                .put("path.home", arguments[0])
                .put("network.host", arguments[1])
                .put("http.port", Integer.parseInt(arguments[2]))
                .put("transport.port", Integer.parseInt(arguments[2]) + 1)
                .put("discovery.type", "single-node")
                .put("cluster.routing.allocation.disk.threshold_enabled", false)
                // JanusGraph 1.1.0 accepts major versions 6 to 8 only; this setting reports 7.10.2.
                .put("compatibility.override_main_response_version", true)
                .build()).start();
        Thread.currentThread().join();
    }
}
