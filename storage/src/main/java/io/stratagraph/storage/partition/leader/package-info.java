/** The services of a data partition's leader, which last for one term. */
@NullMarked
package io.stratagraph.storage.partition.leader;

import org.jspecify.annotations.NullMarked;
