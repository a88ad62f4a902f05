package io.stratagraph.protocol.cluster;

import io.stratagraph.protocol.cluster.ElectionConsentProtocol.ElectionConsent;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Inventory;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Replica;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that do not serve, and resumes them as far as the operator allows. It asks the storage nodes
 * directly or through one another, so it also works while the metadata partition has no leader. It keeps no state: a command polls until no
 * outage is left, and nothing that it has allowed outlasts its last poll by more than a few seconds.
 */
public final class MajorityRecovery {
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Keeps a poll shorter than the life of a consent. */
    private static final long RELAY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int RELAYS_PER_ZONE = 2;

    /**
     * What the operator allows.
     *
     * @param lostNodes nodes that no election waits for if they are unreachable. Unless it is empty, the request
     *     concerns only their partitions and the metadata partition.
     * @param acceptedPartitions the partitions that may resume although their majority is lost
     * @param minimumEpoch the time in seconds since 1970. It keeps epochs distinct when no replica remembers the last.
     */
    public record Request(List<String> lostNodes, List<Integer> acceptedPartitions, long minimumEpoch) {}

    /** The outages that a poll found before it acted, that of the metadata partition first. */
    public record Progress(List<Outage> outages) {
        /** Returns the partitions that resume only if a request accepts them. */
        public List<Integer> listLostPartitions() {
            return outages.stream()
                    .filter(outage -> outage.cause() == Outage.Cause.MAJORITY_LOST)
                    .flatMap(outage -> outage.partitions().stream())
                    .toList();
        }
    }

    private final Rpc rpc;
    private final ClusterView view;

    public MajorityRecovery(Rpc rpc, ClusterView view) {
        this.rpc = rpc;
        this.view = view;
    }

    /** Changes nothing, and never fails. */
    public CompletableFuture<Progress> findOutages() {
        Round round = new Round(new Request(List.of(), List.of(), 0), () -> {});
        return round.collectInventories().thenCompose(_ -> round.reviewLoss(round.assessPartitions(false), false));
    }

    /** Sends the consents that {@code request} allows. Never fails. */
    public CompletableFuture<Progress> poll(Request request) {
        Round round = new Round(request, () -> {});
        return round.collectInventories().thenCompose(_ -> round.resumePartitions());
    }

    /**
     * Like {@link #poll}, but fails without an effect if one of the lost nodes cannot be decommissioned together with the others,
     * or if {@code cancellationCheck} throws.
     */
    public CompletableFuture<Progress> validateAndPoll(Request request, Runnable cancellationCheck) {
        Round round = new Round(request, cancellationCheck);
        return round.collectInventories()
                .thenCompose(_ -> round.validateLostNodes())
                .thenRun(cancellationCheck)
                .thenCompose(_ -> round.resumePartitions());
    }

    private final class Round {
        private final Request request;
        private final Runnable cancellationCheck;
        private final List<CompletableFuture<Void>> consentCalls = new ArrayList<>();
        private final Map<String, NodeAddress> askedNodes = new HashMap<>();
        private final Map<String, Inventory> inventories = new TreeMap<>();
        /** The relay of each node that responds only through one. */
        private final Map<String, NodeAddress> relays = new HashMap<>();

        private ClusterMap map = view.getMap();

        /** Whether {@code map} is that of a serving metadata leader. Until then, data partitions are only reported. */
        private boolean isMapCurrent;

        /** The serving metadata leader that was asked for its map. */
        private @Nullable String metadataLeaderName;

        /** Whether a storage node has a stored map. They are asked only while the metadata partition does not serve. */
        private boolean hasStoredMap;

        Round(Request request, Runnable cancellationCheck) {
            this.request = request;
            this.cancellationCheck = cancellationCheck;
        }

        CompletableFuture<?> collectInventories() {
            return askStorageNodes().thenCompose(_ -> fetchMap()).thenCompose(_ -> askStorageNodes());
        }

        CompletableFuture<Progress> resumePartitions() {
            Progress progress = assessPartitions(true);
            return Futures.collectAll(consentCalls)
                    .thenCompose(_ -> reviewLoss(progress, request.lostNodes().isEmpty()));
        }

        /** Only a running node is refused for lack of other nodes. A map that is not current may lack a voter. */
        CompletableFuture<?> validateLostNodes() {
            List<NodeInfo> nodes = request.lostNodes().stream()
                    .filter(name -> map.isPlaced() && map.findDecommissionState(name) == null)
                    .filter(name -> isMapCurrent
                            || map.findNode(name) != null
                            || !listMetadataVoters().contains(name))
                    .map(name -> Decommission.requireNode(map, name))
                    .filter(node -> node.role() == NodeRole.FRONT
                            || !map.findPlacements(node.name()).isEmpty())
                    .toList();
            ClusterMap next = map;
            for (NodeInfo node : nodes) {
                next = next.withDecommission(node.name(), Decommission.State.DRAINING);
            }
            ClusterMap finalMap = next;
            return Futures.collectAll(nodes.stream()
                    .filter(node -> Decommission.findBlockingReason(finalMap, node.role()) != null)
                    .map(node -> isRunning(node).thenAccept(isRunning -> {
                        if (isRunning) {
                            Decommission.requireRemainingNodes(finalMap, node);
                        }
                    }))
                    .toList());
        }

        @SuppressWarnings("NullAway") // null is the only value of Void.
        private CompletableFuture<Boolean> isRunning(NodeInfo node) {
            if (node.role() == NodeRole.FRONT) {
                // This is asked only if the request names all front servers, and one of them serves it.
                return CompletableFuture.completedFuture(true);
            }
            return node.role() == NodeRole.STORAGE
                    ? CompletableFuture.completedFuture(inventories.containsKey(node.name()))
                    : rpc.call(node.address(), MetadataProtocol.PROBE_NODE, null, RELAY_TIMEOUT_NANOS)
                            .handle((name, _) -> node.name().equals(name));
        }

        Progress assessPartitions(boolean sendsConsents) {
            List<String> decommissionedNodes = map.listDecommissionedNames();
            Map<Outage, List<Integer>> partitionsByOutage = new LinkedHashMap<>();
            for (int partition : map.listGroupIds()) {
                List<String> placedNodes = map.getPlacement(partition).replicas();
                PartitionDiagnosis diagnosis = new PartitionDiagnosis(
                        partition, map.isPlaced() ? placedNodes : listMetadataVoters(), inventories, hasStoredMap);
                if (partition != ClusterMap.METADATA_PARTITION
                        && !request.lostNodes().isEmpty()
                        && Collections.disjoint(request.lostNodes(), placedNodes)
                        && Collections.disjoint(request.lostNodes(), diagnosis.getVoters())) {
                    continue;
                }
                Outage outage = diagnosis.findOutage(request.lostNodes(), decommissionedNodes);
                if (outage == null
                        && sendsConsents
                        && partition == ClusterMap.METADATA_PARTITION
                        && !(isMapCurrent && map.isPlaced())) {
                    outage = new Outage(List.of(partition), Outage.Cause.MAP_MISSING, listSilentLeader(), List.of());
                }
                if (outage != null) {
                    outage = includeUnlistedNodes(outage, decommissionedNodes);
                    partitionsByOutage
                            .computeIfAbsent(outage.withPartitions(List.of()), _ -> new ArrayList<>())
                            .add(partition);
                    if (sendsConsents && (isMapCurrent || partition == ClusterMap.METADATA_PARTITION)) {
                        sendConsents(diagnosis, outage, decommissionedNodes);
                    }
                }
            }
            return new Progress(partitionsByOutage.entrySet().stream()
                    .map(entry -> entry.getKey().withPartitions(entry.getValue()))
                    .toList());
        }

        /**
         * Once every partition has a leader, only the comparison of their commits can show that a majority has old disks.
         *
         * @param waitsForCheck whether a comparison that has not ended counts as an outage
         */
        CompletableFuture<Progress> reviewLoss(Progress progress, boolean waitsForCheck) {
            if (!progress.outages().isEmpty()
                    || metadataLeaderName == null
                    || !isMapCurrent
                    || !(waitsForCheck || map.recovery().phase() == Recovery.Phase.CHECKING)) {
                return CompletableFuture.completedFuture(progress);
            }
            return sendWithLease(
                            metadataLeaderName,
                            RecoveryMethods.REVIEW_LOSS,
                            new RecoveryMethods.PartitionIds(request.acceptedPartitions()))
                    .thenApply(lost ->
                            lost.ids().isEmpty() ? progress : createProgress(lost.ids(), Outage.Cause.MAJORITY_LOST))
                    .exceptionally(_ -> waitsForCheck
                            ? createProgress(List.of(ClusterMap.METADATA_PARTITION), Outage.Cause.RESUMING)
                            : progress);
        }

        private static Progress createProgress(List<Integer> partitions, Outage.Cause cause) {
            return new Progress(List.of(new Outage(partitions, cause, List.of(), List.of())));
        }

        /** The lost entries may have moved the metadata partition to any node, where it may even have resumed already. */
        private Outage includeUnlistedNodes(Outage outage, List<String> decommissionedNodes) {
            if (outage.cause() != Outage.Cause.MAJORITY_LOST
                    || !outage.partitions().contains(ClusterMap.METADATA_PARTITION)) {
                return outage;
            }
            List<String> unreachableNodes = askedNodes.keySet().stream()
                    .filter(name -> !inventories.containsKey(name) && !decommissionedNodes.contains(name))
                    .sorted()
                    .toList();
            return unreachableNodes.stream()
                            .allMatch(name -> outage.unreachableNodes().contains(name)
                                    || request.lostNodes().contains(name)
                                    || map.findNode(name) == null)
                    ? outage
                    : new Outage(
                            outage.partitions(),
                            Outage.Cause.MAJORITY_UNREACHABLE,
                            unreachableNodes,
                            outage.emptyNodes());
        }

        /** Without a map, the configured voters stand in until a replica names the current ones. */
        private List<String> listMetadataVoters() {
            return listReplicas()
                    .filter(replica -> replica.partition() == ClusterMap.METADATA_PARTITION
                            && !replica.voters().isEmpty())
                    .max(Replica.LOG_ORDER)
                    .map(Replica::voters)
                    .orElse(List.copyOf(view.getConfig().metadataVoters().keySet()));
        }

        private void sendConsents(PartitionDiagnosis diagnosis, Outage outage, List<String> decommissionedNodes) {
            Map<String, ElectionConsent> consents = switch (outage.cause()) {
                case RESUMING, MINORITY_UNREACHABLE ->
                    diagnosis.createConsent(Stream.concat(request.lostNodes().stream(), decommissionedNodes.stream())
                            .toList());
                case MAJORITY_LOST ->
                    request.acceptedPartitions().containsAll(outage.partitions())
                            ? diagnosis.createDataLossConsent(chooseEpoch())
                            : Map.of();
                case MAP_MISSING, MAJORITY_UNREACHABLE, LAST_REPLICA_UNREACHABLE, UNRECOVERABLE -> Map.of();
            };
            consents.forEach((name, consent) ->
                    consentCalls.add(sendWithLease(name, ElectionConsentProtocol.GIVE_CONSENT, consent)
                            .exceptionally(_ -> null)));
        }

        private long chooseEpoch() {
            return Math.max(
                    request.minimumEpoch(),
                    listReplicas().mapToLong(Replica::epoch).max().orElse(0) + 1);
        }

        private CompletableFuture<List<Void>> askStorageNodes() {
            Map<String, NodeAddress> addresses = new TreeMap<>();
            map.getNodes(NodeRole.STORAGE).forEach(node -> addresses.put(node.name(), node.address()));
            for (String name : view.getMetadataCandidates()) {
                NodeAddress address = view.findAddress(name);
                if (address != null && !isMapCurrent) {
                    addresses.put(name, address);
                }
            }
            List<String> names = new ArrayList<>();
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            addresses.forEach((name, address) -> {
                if (!inventories.containsKey(name) && !address.equals(askedNodes.put(name, address))) {
                    names.add(name);
                    calls.add(callNode(name, ElectionConsentProtocol.GET_INVENTORY, inventory -> {
                        if (inventory.nodeName().equals(name)) {
                            inventories.put(name, inventory);
                        }
                    }));
                }
            });
            return Futures.collectAll(calls).thenCompose(_ -> askThroughRelays(names));
        }

        /** A broken link of this node must not make a working node count as unreachable. */
        @SuppressWarnings("NullAway") // null is the only value of Void.
        private CompletableFuture<List<Void>> askThroughRelays(List<String> names) {
            List<NodeAddress> relayAddresses = chooseRelays();
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            for (String name : names) {
                for (NodeAddress relay : inventories.containsKey(name) ? List.<NodeAddress>of() : relayAddresses) {
                    calls.add(Forwarding.call(
                                    rpc, relay, name, ElectionConsentProtocol.GET_INVENTORY, null, RELAY_TIMEOUT_NANOS)
                            .thenAccept(inventory -> {
                                if (inventory.nodeName().equals(name)
                                        && inventories.putIfAbsent(name, inventory) == null) {
                                    relays.put(name, relay);
                                }
                            })
                            .exceptionally(_ -> null));
                }
            }
            return Futures.collectAll(calls);
        }

        private List<NodeAddress> chooseRelays() {
            Map<String, Integer> zoneCounts = new HashMap<>();
            List<NodeAddress> addresses = new ArrayList<>();
            for (String name : inventories.keySet()) {
                NodeInfo node = map.findNode(name);
                if (!relays.containsKey(name)
                        && zoneCounts.merge(node == null ? "" : node.zone(), 1, Integer::sum) <= RELAYS_PER_ZONE) {
                    addresses.add(getAddress(name));
                }
            }
            return addresses;
        }

        private CompletableFuture<Void> fetchMap() {
            return listReplicas()
                    .filter(replica -> replica.partition() == ClusterMap.METADATA_PARTITION && replica.isServing())
                    .filter(replica -> !view.isDecommissioned(replica.nodeName()))
                    .max(Replica.LOG_ORDER)
                    .map(leader -> fetchLeaderMap(leader.nodeName()))
                    .orElseGet(this::fetchStoredMaps);
        }

        private CompletableFuture<Void> fetchLeaderMap(String leaderName) {
            metadataLeaderName = leaderName;
            return callNode(leaderName, MetadataProtocol.GET_STATUS, status -> {
                map = status.map();
                isMapCurrent = true;
            });
        }

        private List<String> listSilentLeader() {
            return metadataLeaderName == null || isMapCurrent ? List.of() : List.of(metadataLeaderName);
        }

        /** A front server that has restarted has no map, and knows only the configured voters. */
        private CompletableFuture<Void> fetchStoredMaps() {
            return Futures.collectAll(inventories.keySet().stream()
                            .map(name -> callNode(name, RecoveryMethods.GET_STORED_MAP, stored -> {
                                if (stored.isPlaced()) {
                                    hasStoredMap = true;
                                    map = map.isPlaced() ? ClusterMap.chooseNewer(map, stored) : stored;
                                }
                            }))
                            .toList())
                    .thenRun(() -> {});
        }

        /** A node that fails to respond is unreachable, which is a finding and no error. */
        @SuppressWarnings("NullAway") // null is the only value of Void.
        private <R> CompletableFuture<Void> callNode(String name, RpcMethod<Void, R> method, Consumer<R> handler) {
            return sendRequest(name, method, null).thenAccept(handler).exceptionally(_ -> null);
        }

        private <Q, R> CompletableFuture<R> sendRequest(String name, RpcMethod<Q, R> method, Q body) {
            NodeAddress relay = relays.get(name);
            return relay == null
                    ? rpc.call(getAddress(name), method, body, CALL_TIMEOUT_NANOS)
                    : Forwarding.call(rpc, relay, name, method, body, CALL_TIMEOUT_NANOS);
        }

        private <Q, R> CompletableFuture<R> sendWithLease(String name, RpcMethod<Q, R> method, Q body) {
            RequestLeases.Channel channel = new RequestLeases.Channel() {
                @Override
                public <A, B> CompletableFuture<B> call(RpcMethod<A, B> calledMethod, A calledBody) {
                    return sendRequest(name, calledMethod, calledBody);
                }
            };
            return view.getLeases().callWithLease(channel, method, body, cancellationCheck);
        }

        private NodeAddress getAddress(String name) {
            return Objects.requireNonNull(askedNodes.get(name));
        }

        private Stream<Replica> listReplicas() {
            return inventories.values().stream().flatMap(inventory -> inventory.replicas().stream());
        }
    }
}
