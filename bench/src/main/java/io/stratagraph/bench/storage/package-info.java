/** Measures one partition replica's graph store on RocksDB, without Raft, RPC or a front server. */
package io.stratagraph.bench.storage;
