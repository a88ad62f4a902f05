/** Times each Gremlin feature on a small and a large input, to expose costs that grow faster than the input. */
package io.stratagraph.bench.features;
