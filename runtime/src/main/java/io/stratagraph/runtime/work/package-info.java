/** Shares one event loop's time and memory between requests. Performs no I/O. */
@NullMarked
package io.stratagraph.runtime.work;

import org.jspecify.annotations.NullMarked;
