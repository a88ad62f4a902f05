/** Rewrites of logical plans. Each keeps the results, and their order wherever Gremlin defines it. */
package io.stratagraph.query.plan.rewrite;
