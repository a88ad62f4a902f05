/** Clock, scheduler, disk, state store and batched RPC interfaces, and their real implementations. */
package io.stratagraph.runtime;
