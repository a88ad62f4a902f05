/** Files and RocksDB stores in a data directory. */
package io.stratagraph.runtime.disk;
