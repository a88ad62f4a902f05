package io.stratagraph.cli.node;

import io.stratagraph.server.NodeRunCommand;
import picocli.CommandLine.Command;

/** Groups the commands that act on one node. */
@Command(
        name = "node",
        description = "Run or decommission one node.",
        subcommands = {NodeRunCommand.class, NodeDecommissionCommand.class})
public final class NodeCommand {}
