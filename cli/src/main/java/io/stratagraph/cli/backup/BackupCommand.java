package io.stratagraph.cli.backup;

import picocli.CommandLine.Command;

/** Groups the backup commands. */
@Command(
        name = "backup",
        description = "Save a consistent snapshot and the changes after it, and restore any time among them.",
        subcommands = {
            BackupCreateCommand.class,
            BackupFollowCommand.class,
            BackupListCommand.class,
            BackupVerifyCommand.class,
            BackupRestoreCommand.class
        })
public final class BackupCommand {}
