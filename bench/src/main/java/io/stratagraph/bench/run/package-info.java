/** The open-loop load generator and the coordination of runs through records in the graph. */
package io.stratagraph.bench.run;
