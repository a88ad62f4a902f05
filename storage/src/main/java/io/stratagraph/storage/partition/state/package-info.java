/** The replicated state of a data partition, and the log commands that change it. */
@NullMarked
package io.stratagraph.storage.partition.state;

import org.jspecify.annotations.NullMarked;
