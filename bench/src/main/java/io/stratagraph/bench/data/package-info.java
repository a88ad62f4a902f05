/** The seeded fraud graph. Every vertex, edge and property is a pure function of the size and the seed. */
package io.stratagraph.bench.data;
