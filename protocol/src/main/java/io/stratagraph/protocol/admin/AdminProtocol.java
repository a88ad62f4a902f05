package io.stratagraph.protocol.admin;

import io.stratagraph.model.VersionRange;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.MetadataProtocol.DecommissionProgress;
import io.stratagraph.protocol.split.SplitMethods;
import java.time.Duration;

/** The headers and operations of {@code POST /admin/NAME} on a front server's Gremlin port. */
public final class AdminProtocol {
    /**
     * Covers the bodies of all operations. A backup stores responses as they are, so they must have its format. A new
     * field of a JSON response needs no new version, since clients ignore unknown fields. Any other change gets a new
     * operation and a new version, and the minimum rises when old operations are removed.
     */
    public static final VersionRange VERSIONS = new VersionRange(2, 2);

    /** The caller's versions, which must overlap the server's. Optional, so that curl can call an operation. */
    public static final String VERSION_HEADER = "Stratagraph-Admin-Version";

    /** Optional. A server of another cluster refuses the request with status 421. */
    public static final String CLUSTER_ID_HEADER = "Stratagraph-Cluster-Id";

    /**
     * Optional: a comma-separated list of leases. Unless one of them is the server's own and younger than {@link #LEASE_DURATION}, it
     * runs nothing, and responds with status 428 and a new lease as the body. A lease is 16 hexadecimal digits of a process id, and 16 of
     * that process's clock in nanoseconds, to which a caller may add.
     */
    public static final String LEASES_HEADER = "Stratagraph-Leases";

    /** Limits how late a request that a proxy has delayed can run. */
    public static final Duration LEASE_DURATION = Duration.ofSeconds(5);

    /** Lists and cancels queries. It is outside {@code /admin/}, where tools for Amazon Neptune expect it. */
    public static final String QUERY_STATUS_PATH = "/gremlin/status";

    /** The operation that returns the text form of the server's cluster id. */
    public static final String CLUSTER_ID_OPERATION = "cluster/id";

    public static final AdminMethod<Void, StatusReport> GET_STATUS =
            new AdminMethod<>("status", Void.class, StatusReport.class);
    public static final AdminMethod<Void, MajorityRecovery.Progress> FIND_OUTAGES =
            new AdminMethod<>("outages", Void.class, MajorityRecovery.Progress.class);
    public static final AdminMethod<MajorityRecovery.Request, MajorityRecovery.Progress> RECOVER_PARTITIONS =
            new AdminMethod<>("recover", MajorityRecovery.Request.class, MajorityRecovery.Progress.class);

    public static final AdminMethod<Void, UpgradeResult> FINALIZE_UPGRADE =
            new AdminMethod<>("upgrade/finalize", Void.class, UpgradeResult.class);

    /** Sent until it is done. */
    public static final AdminMethod<SplitMethods.SplitRequest, SplitMethods.SplitProgress> SPLIT_PARTITION =
            new AdminMethod<>("split", SplitMethods.SplitRequest.class, SplitMethods.SplitProgress.class);

    /** Takes the node's name. */
    public static final AdminMethod<String, DecommissionProgress> DECOMMISSION_NODE =
            new AdminMethod<>("decommission", String.class, DecommissionProgress.class);

    public static final AdminMethod<Void, SchemaReport> SHOW_SCHEMA =
            new AdminMethod<>("schema/show", Void.class, SchemaReport.class);
    public static final AdminMethod<ApplyRequest, SchemaChange> APPLY_SCHEMA =
            new AdminMethod<>("schema/apply", ApplyRequest.class, SchemaChange.class);

    /** Like {@link #APPLY_SCHEMA}, but refused unless the cluster has the marker of that restore. Release 0.4.0 lacks it. */
    public static final AdminMethod<RestoreSchemaRequest, SchemaChange> APPLY_RESTORE_SCHEMA =
            new AdminMethod<>("restore/schema", RestoreSchemaRequest.class, SchemaChange.class);

    /** Sent after {@link #APPLY_SCHEMA}, until it is done. */
    public static final AdminMethod<BuildRequest, BuildProgress> BUILD_INDEXES =
            new AdminMethod<>("schema/build", BuildRequest.class, BuildProgress.class);

    public static final AdminMethod<Void, VerificationReport> VERIFY_INDEX =
            new AdminMethod<>("index/verify", Void.class, VerificationReport.class);
    public static final AdminMethod<ShardRequest, VerificationReport> VERIFY_SHARD =
            new AdminMethod<>("index/verify-shard", ShardRequest.class, VerificationReport.class);

    public static final AdminMethod<Void, RepairReport> REPAIR_INDEX =
            new AdminMethod<>("index/repair", Void.class, RepairReport.class);
    public static final AdminMethod<AuditRequest, AuditReport> VERIFY_GRAPH =
            new AdminMethod<>("graph/verify", AuditRequest.class, AuditReport.class);
    public static final AdminMethod<AuditRequest, AuditReport> REPAIR_GRAPH =
            new AdminMethod<>("graph/repair", AuditRequest.class, AuditReport.class);
    public static final AdminMethod<AuditRequest, AuditReport> REFILL_AND_REPAIR_GRAPH =
            new AdminMethod<>("graph/refill-and-repair", AuditRequest.class, AuditReport.class);

    /** Sent until it is done. */
    public static final AdminMethod<DropRequest, DropProgress> DROP_VERTEX =
            new AdminMethod<>("vertex/drop", DropRequest.class, DropProgress.class);

    /** Which vertices the text of an id may stand for. */
    public enum IdType {
        ANY,
        STRING,
        INTEGER
    }

    /** {@code continuation} is empty at first, and then from the previous {@link DropProgress}. */
    public record DropRequest(String id, IdType idType, byte[] continuation) {}

    /** {@code removedEdgeCount} is that of one request. {@code continuation} is empty once the vertex is gone. */
    public record DropProgress(int removedEdgeCount, byte[] continuation) {}

    /** The feature version that is active after a finalization. */
    public record UpgradeResult(int featureVersion) {}

    /** Names an index shard. */
    public record ShardRequest(int shard) {}

    /** The body of an audit, which is required: a command that sends none would ignore {@link AuditReport#replicas}. */
    public record AuditRequest() {}

    /** The content of a schema file, and how to apply it. */
    public record ApplyRequest(SchemaSpec schema, ApplyOptions options) {}

    public record RestoreSchemaRequest(String marker, SchemaSpec schema, ApplyOptions options) {}

    /** {@code continuation} is empty at first, and then from the previous {@link BuildProgress}. */
    public record BuildRequest(byte[] continuation) {}

    private AdminProtocol() {}
}
