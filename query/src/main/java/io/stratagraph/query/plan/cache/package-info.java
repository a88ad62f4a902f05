/** Reuses the plan of a script for requests that differ only in their bindings. */
package io.stratagraph.query.plan.cache;
