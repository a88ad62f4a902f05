package io.stratagraph.cli.index;

import picocli.CommandLine.Command;

/** Groups the commands for the index tier. */
@Command(
        name = "index",
        description = "Compare the index replicas with storage, and repair them.",
        subcommands = {IndexVerifyCommand.class, IndexRepairCommand.class})
public final class IndexCommand {}
