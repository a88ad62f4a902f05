/** Stock drivers, and the requests that they send. */
package io.stratagraph.verification.faults.client;
