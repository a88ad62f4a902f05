/** Sends seeded large and expensive requests, and checks that every node keeps serving. */
package io.stratagraph.bench.stress;
