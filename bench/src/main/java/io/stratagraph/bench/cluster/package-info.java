/** Temporary clusters of this or another build, and the cores on which they run. */
package io.stratagraph.bench.cluster;
