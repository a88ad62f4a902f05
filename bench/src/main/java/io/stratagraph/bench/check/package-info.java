/** Decides whether an answer is valid for the generated data and the recorded writes. */
package io.stratagraph.bench.check;
