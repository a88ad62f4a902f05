package io.stratagraph.cli.backup;

import picocli.CommandLine.Command;

/** Groups the backup commands. */
@Command(
        name = "backup",
        description = "Save, check and restore a consistent snapshot.",
        subcommands = {BackupCreateCommand.class, BackupVerifyCommand.class, BackupRestoreCommand.class})
public final class BackupCommand {}
