/** What the jobs that read the whole graph share: a pinned snapshot, parallel scans with failover, and resumable output. */
package io.stratagraph.client.snapshot;
