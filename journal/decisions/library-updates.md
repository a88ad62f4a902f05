# Library updates of release 0.4.0

## Problem

Ten libraries had newer versions. An update must not change what is stored, because a cluster can roll back to 0.3.0 until it is finalized.

## Updated

| Library | From | To | Check |
| --- | --- | --- | --- |
| RocksDB | 11.8.1 | 11.14.0 | The code does not set the table format, and 11.10 adds a version 8. The default is still 7, and 11.8.1 read a store that 11.14.0 had flushed. The release notes were read up to 11.13; those of 11.14 were not available |
| Lucene | 10.6.0 | 10.6.1 | The keys of text indexes depend on its tokenizers. Among the analysis classes and rule files of its three jars, only Hunspell's have another checksum, and it needs the same ICU |
| Jackson | 2.23.0 | 2.23.1 | |
| Micrometer | 1.18.0 | 1.18.1 | |
| SnakeYAML | 2.5 | 2.7 | |
| commons-lang3 | 3.20.0 | 3.22.0 | |
| fastutil | 8.5.18 | 8.5.19 | |

`StoredDataTest` opens the data of every release with them. Their effect on speed was not measured.

## Not updated

| Library | Kept | Reason |
| --- | --- | --- |
| ICU | 77.1 | 79.1 has a later Unicode version. Its folding decides the keys of text indexes, so it needs a new `KeyFormat` and a rebuild of each |
| TinkerPop | 3.8.1 | The POM of 3.8.3 did not resolve |
| Netty | 4.1.141 | 4.1.142 did not resolve. 4.2 replaces the event loop classes that `runtime` builds on, and was not tried |
| JUnit | 5.14.5 | jqwik 1.9.3 and JUnit Pioneer 2.3.0 are built for JUnit 5, and 6 was not tried. It is not shipped |
