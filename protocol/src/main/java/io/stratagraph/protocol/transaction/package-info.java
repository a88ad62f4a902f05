/** The commit protocol: its messages, the coordinator, and the recovery that any server can run. */
package io.stratagraph.protocol.transaction;
