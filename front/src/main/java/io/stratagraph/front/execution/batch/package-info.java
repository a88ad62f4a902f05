/** The representation of traversers in the executor. */
package io.stratagraph.front.execution.batch;
