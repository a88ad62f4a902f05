/** The representation of traversers in the executor. */
package io.stratagraph.query.execution.batch;
