# The restart record

## Problem

Every process started as recovering, since it could not tell whether its disk was old. With one of three nodes down, restarting a
second stopped all writes, and restarting all processes began a recovery epoch.

## Design

An active replica writes its incarnation, activation index, term, vote and last log position to a file in tmpfs: after each sync,
before anything uses that sync, and whenever it becomes active. It deletes the record before it discards its log or becomes recovering.
A new process resumes as a follower if its log contains that position with that term, has that vote or a higher term, and
still lists that incarnation. [replaced-processes.md](replaced-processes.md) has the rules that make a stale record on another host harmless.

| Question | Choice | Why |
| --- | --- | --- |
| One record per log, or per group | Per group, in one file per node | A group can move to another log at start-up, and a record left under its old log would match an old disk |
| `mmap` or `pwrite` | `pwrite` | A kill can tear a copy to mapped memory, and a full tmpfs would raise SIGBUS |
| Does a recovering replica keep its incarnation? | No | It counts for nothing, so a new one costs only a rejoin entry |
| Is a resumed node ready at once? | No, only after it has caught up | A rolling restart would otherwise stop the next node too early |

A kill between the write of a frame that replaces entries and the update of the record leaves a log that does not match. The replica
is then recovering, which is safe. Lowering the record before a truncation looks safe too, but was not model-checked.

## Results

Three real nodes with three loops each, one of them down, at a load average of about 80 on 32 cores. A second node was killed three
times. A write to 60 vertices succeeded 1.65, 1.20 and 1.44 s after it listened; the launcher and the JVM took another 4.9 to 5.0 s
before that. With its disk rolled back, no write succeeded. A restart of all three logged no recovery epoch.

The simulator's old and empty disks had always come with a power loss, which clears the record, so they would never have tested it.
Half of them now follow a kill. Skipping the log check fails at seed 49 and skipping the update at seed 3, both as a node that
never becomes ready.

With the default warm-up, `bin/fault-run --front 2 --storage 3 --index 2 --no-proxies --node-option=--warm-up=40 --scenario second_restart`
wrote all 100 keys 1.40 s after the port opened and 2.93 s after the launch, on 16 cores of a shared host. With the disk rolled back it wrote none.

On 5 busy cores, the same took 3.6 s after the port opened. The log shows steps in series: 0.5 s to elect the metadata leader, 0.6 s until its map opens the
partitions, and 0.3 to 1.0 s for their elections. Opening them from the stored map would overlap these; that is not built.
