# One way to start a node

## Problem

`bin/stratagraph` and the local cluster launcher each had a list of JVM options, and they differed: a young generation of
20% of the heap against a quarter of it up to 1 GiB. Only the second had been measured (`tail-latency.md`), so it is the one
that stays. Nodes also had the benchmark and the Gremlin driver on their class path.

## Where the options live

| Option | Result |
| --- | --- |
| Argument files that both launchers read | Rejected: the young generation and huge pages depend on the heap and the cores |
| Local clusters call the script | Rejected: tests run from class directories, and the script would rebuild under them |
| A parent JVM that starts the node | Rejected: it stays resident and must forward signals |
| A short JVM prints the options, and the script executes the node | Chosen. `node run --version`, with both JVMs, took 1.3 s on a busy machine |

The class path is the manifest of the server's jar. Separate directories would have broken the documented `-cp 'lib/*'` of the
Java example. Maven resolves the manifest and `lib` separately, so `bin/check-archive` compares them.

## The collector on one processor

The JVM selects the serial collector there, and the local launcher did so on purpose, for its footprint. Its pauses grow
with the cache. G1 costs less memory than I had assumed. Resident memory of 12 idle nodes on 4 cores, one run each, in MB:

| Node | 0.1.0, serial | This change, G1 |
| --- | --- | --- |
| Front | 86 to 87 | 92 to 98 |
| Storage | 127 to 128 | 138 to 145 |
| Index | 101 | 108 |

The second column includes the other changes since 0.1.0. Pauses were not measured.

## The node that vanished

A node once disappeared around a pause, and its log was lost. Two exits left no cause in 0.1.0: SIGKILL left nothing, and
SIGHUP only "Stopping". The kernel sends SIGHUP to a process group that is orphaned while a member is stopped, which fits the
pause, but that is a guess. Local nodes now ignore SIGHUP.

A marker file would tell the next process only that the last one died, and front servers have no directory for it. So each
local node is the child of a shell that logs the signal, as systemd does in a deployment. The node finds the name of a signal that it
handles in the name of the JDK's handler thread, because `sun.misc.Signal` causes a compiler warning that cannot be suppressed.

## Native libraries

RocksDB and Netty copy their libraries to the temporary directory. On a `noexec` mount the first fails and the second
falls back to NIO. The data directory is often mounted the same way, so the archive has them unpacked in `lib/native`.
