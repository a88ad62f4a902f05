/** Control of the processes, disks and network of a local cluster. */
package io.stratagraph.verification.faults.cluster;
