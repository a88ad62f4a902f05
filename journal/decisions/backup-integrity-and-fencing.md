# Integrity of backups, and fences for commands

Testers, all models, showed that backups trusted what a server returned or listed, and that stalled commands and delayed requests could still write. Each bug has its file in `bugs/client`. The rejected options were not timed.

## Verifying what a restore uses

| Option | Result |
| --- | --- |
| Check the SHA-256 at the end of each read | The loader has sent wrong elements by then, and `--resume` refuses them |
| Download the backup first | A plain restore would need its size on disk |
| **A CRC32C per 256 KiB of the verified read** | 16 MB of memory per TB; no unverified byte is decoded |

## The S3 client

| Option | Result |
| --- | --- |
| `apiCallAttemptTimeout` | Limits the whole transfer, so a slow link fails |
| The Apache client | Blocking writes have no timeout there either. Not run |
| **The Netty client** | Has a write timeout. We guessed that it detects a response cut inside its headers. The property test showed that it does not, so an interceptor does |
| The SDK's CRC32 | Many other servers lack it. `Content-MD5` is sent, and the read-back covers a server that ignores that too |

The SDK asks for Netty 4.1.142. It runs on 4.1.141, so that the servers keep the release that they were tested with.

## A stalled job on S3

| Option | Result |
| --- | --- |
| `If-None-Match` | Not on every server, and stops neither a new file nor a deletion |
| A checksum file in exports | Only `load` would read it, and it would refuse edited exports |
| Abort what `ListMultipartUploads` returns | Needs a permission that existing policies lack |
| **Record each upload, and abort the recorded ones** | Four more requests per file |

## Leases of batches

| Option | Result |
| --- | --- |
| The lease of other destructive requests | Two requests per batch |
| Keep a lease until it is refused | The batches in flight are sent twice every 5 s, and one that takes 5 s to upload never arrives |
| A header with the duration | A server of 0.4.0 ignores it |
| **Add to the clock reading in the lease** | Works with 0.4.0. The lease is no secret, so its layout becomes part of the protocol |

## Cost

The commands of 0.4.0 and 0.5.0 ran alternately against one small cluster on a shared machine. The differences are within the noise.

| Command | 0.4.0, s | 0.5.0, s |
| --- | --- | --- |
| `load` of 200,000 vertices | 5.1 (cold), 2.8, 2.9, 3.0 | 3.1, 2.8, 3.3 |
| `backup create` of 1.4 million, to a local directory | 5.3, 3.9, 3.9 | 3.9, 3.5, 4.2 |

## Leads that were not tried

A failure between a job's marker and its `UNFINISHED/job` leaves a directory that must be deleted by hand. Single sign-on profiles and Amazon's own S3 were not run.
A damaged download of an uncompressed CSV file, or a damaged name of a listed prefix, has no checksum that `load` could test.
