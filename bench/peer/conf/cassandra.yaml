# Template: peer.sh substitutes the address, the ports and the directory. Storage engine options follow cassandra_latest.yaml.
cluster_name: peer
num_tokens: 1
auto_bootstrap: false
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: SimpleSnitch
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters:
      - seeds: "127.0.0.1:@GOSSIP_PORT@"
listen_address: @ADDRESS@
rpc_address: @ADDRESS@
storage_port: @GOSSIP_PORT@
native_transport_port: @CQL_PORT@
start_native_transport: true
data_file_directories: [@DIRECTORY@/data]
commitlog_directory: @DIRECTORY@/commitlog
hints_directory: @DIRECTORY@/hints
saved_caches_directory: @DIRECTORY@/saved_caches
cdc_raw_directory: @DIRECTORY@/cdc
# batch: a write is acknowledged only after the commit log fsync.
commitlog_sync: batch
commitlog_disk_access_mode: direct
commitlog_total_space: 1024MiB
storage_compatibility_mode: NONE
sstable:
  selected_format: bti
memtable:
  configurations:
    trie:
      class_name: TrieMemtable
    default:
      inherits: trie
memtable_allocation_type: offheap_objects
file_cache_enabled: true
file_cache_size: 512MiB
# The data set fits in memory, so reads are CPU-bound.
concurrent_reads: 4
concurrent_writes: 64
internode_compression: none
auto_snapshot: false
batch_size_warn_threshold: 256KiB
batch_size_fail_threshold: 1024KiB
unlogged_batch_across_partitions_warn_threshold: 1000
crypto_provider:
  - class_name: org.apache.cassandra.security.JREProvider
