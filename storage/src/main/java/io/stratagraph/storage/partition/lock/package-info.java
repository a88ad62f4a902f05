/** A leader's pending transactions, their locks, and the requests that wait for them. */
@NullMarked
package io.stratagraph.storage.partition.lock;

import org.jspecify.annotations.NullMarked;
