/** The {@code cluster.json} of a local cluster, which its launcher and its nodes both update. */
package io.stratagraph.server.local;
