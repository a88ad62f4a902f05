/** Recorded requests, and their checks against the promises. */
package io.stratagraph.verification.faults.history;
