package io.stratagraph.cli.schema;

import picocli.CommandLine.Command;

/** Groups the schema commands. */
@Command(
        name = "schema",
        description = "Add, drop and show indexes and edge orders.",
        subcommands = {SchemaApplyCommand.class, SchemaShowCommand.class})
public final class SchemaCommand {}
