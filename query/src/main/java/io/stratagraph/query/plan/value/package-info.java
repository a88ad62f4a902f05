/** The values that traversers hold, and the functions on them that need no read. */
package io.stratagraph.query.plan.value;
