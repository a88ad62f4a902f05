/** Loads the generated graph, through the bulk loader or through Gremlin alone. */
package io.stratagraph.bench.load;
