package io.stratagraph.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the commands that act on a whole cluster. */
@Command(
        name = "cluster",
        description = "Start, extend, stop or inspect a cluster.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterAddCommand.class,
            ClusterStopCommand.class,
            ClusterStatusCommand.class
        })
public final class ClusterCommand {}
