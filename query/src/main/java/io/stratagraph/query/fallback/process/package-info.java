/** The traversal steps and the strategy that push work down to storage and bound the work of a request. */
package io.stratagraph.query.fallback.process;
