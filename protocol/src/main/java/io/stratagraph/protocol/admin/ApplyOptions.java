package io.stratagraph.protocol.admin;

/**
 * How a schema file is applied.
 *
 * @param keepExisting whether the entries that the file omits stay
 * @param allowDrop whether the change may drop indexes and edge orders
 * @param dryRun whether the change is only computed
 */
public record ApplyOptions(boolean keepExisting, boolean allowDrop, boolean dryRun) {
    /** Adds the entries of the file, and refuses to drop or replace any other. */
    public static final ApplyOptions KEEP_EXISTING = new ApplyOptions(true, false, false);

    /** Makes the schema equal to the file. */
    public static final ApplyOptions ALLOW_DROP = new ApplyOptions(false, true, false);
}
