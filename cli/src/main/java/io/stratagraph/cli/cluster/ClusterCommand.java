package io.stratagraph.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the commands that act on a whole cluster. */
@Command(
        name = "cluster",
        description = "Start, extend, stop, inspect, upgrade or recover a cluster.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterAddCommand.class,
            ClusterStopCommand.class,
            ClusterStatusCommand.class,
            ClusterSplitCommand.class,
            ClusterUpgradeCommand.class,
            ClusterRecoverCommand.class
        })
public final class ClusterCommand {}
