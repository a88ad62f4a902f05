/** A cache of byte strings in a few large arrays, which the collector need not trace. Each instance belongs to one event loop. */
package io.stratagraph.runtime.cache;
