# Loading a stage

## Problem

A replacement for one eighth of an 8B model took 28 to 32 s on one core: 16 s to hash every shard of the directory, 5 s
to hash its own shards again, and 8 s to import, read and pack. The estimate for 70B was 230 s, and requests fail after
60 s. Entry nodes hashed all weights too, and each of 480 machines asked the Hub.

## Result

Seconds from the start of a `stagewire stage` process until it claims its name, for stage 3 of 8 of Llama-3.1-8B's shape
in `int8` (2.2 GB of bfloat16, 1.1 GB packed). Three cores of a loaded host (load average 17 to 53), in alternating runs of
`python -m benchmarks.model_loading load`. The downloads come from a local server at 250 MB/s.

| Case | Seconds | Read, GB |
|---|---|---|
| 38c6a48, with compiled kernels | 30.3; 27.5; 31.2 | 21.1 |
| Restart | 2.0; 1.4; 1.7 | 1.15 |
| Restart, without the guest's page cache | 2.0; 1.5; 1.9 | 1.15 |
| A directory with its manifest | 3.2; 2.4; 2.7 | 2.34 |
| The same, without compiled kernels | 8.5; 7.0; 9.6 | 2.39 |
| From a peer, over loopback | 2.9; 2.8; 2.7 | 1.15 |
| A shard of 5 GB from the Hub, without compiled kernels | 32.4; 32.3; 36.5, of which 7.1; 7.4; 7.3 after the download | 7.38 |
| The same beside its adjacent stages, so only its ranges | 14.6; 16.6; 16.2, of which 1.5; 2.0; 2.0 after the download | 2.38 |

With Qwen3-30B-A3B's shape as one GGUF file of 18.6 GB, in 8 stages on the same three cores (11.6 tokens/s), killing a
stage paused a stream for 2.8; 3.0; 2.9 s with the weight cache, and 5.9; 5.5; 4.9 s without. The text stayed the same.

**What stands in the way.** At memory speed, a restart would need about 0.1 s for its 1.1 GB. About 1.0 s is
importing Python modules, 0.2 s the self-test and 0.2 s the passes that measure the stage. After a whole download, one core
computes the SHA-256 of 5 GB, because the Hub's client shows the file only at its end. Without compiled kernels, the
slowest one takes 4 s, and all together 15 s of CPU time or more.

## Verifying a part of a file

A directory's identity is the SHA-256 of its files, and the Hub publishes the same digest. Neither verifies a range.

| Option | Result |
|---|---|
| An identity from the headers and sampled bytes | Two fine-tunes that differ in a few tensors would share a fingerprint. |
| An identity from a digest for each tensor | Someone still hashes everything once, and every fingerprint changes. |
| Ranges from the Hub without a checksum | A mirror's damaged copy would change answers, which the whole-file check catches today. |
| **One pass computes the SHA-256 and an XXH3 for each 256 KiB** | Chosen. The fingerprint stays, and later reads verify only what they return. |

The checksums travel in a manifest beside a directory's weights, and from peer to peer for the Hub. The second route
covers exactly the wasteful case: a file of which a stage needs only a part has been read by an adjacent stage. So a
replacement in a single pipeline, whose stage no peer has, downloads only its own bytes. A cold start still downloads
whole files, twice for each stage and site. For one GGUF file that is all of it, and only the Hub could change that.

- **A stale manifest** would serve the old model from the weight cache, under the old fingerprint. The first version took
  a file with the recorded size and modification time and another inode for a copy. An independent tester (a model)
  replaced a file by one with the same normalized time, as reproducible images have, and got the old model's answers.
  Now each machine records the inode and change time that it has seen, and hashes again when they differ. Only a file
  that it has never seen can be a copy, and 64 spread chunks must match then. What remains is a small edit that keeps the
  size and the time, made before that first sight. Closing that needs a hash of everything on each new machine. Files
  younger than the coarsest timestamp are hashed after a wait, or not recorded.
- **Reads are verified, not files.** Before, a file was hashed and then read again by the safetensors library, so damage
  between the two went unnoticed. That library cannot read from a buffer, so 20 lines now parse its header.

## The weight cache

The file has the stage's memory as it is, and the few facts about the checkpoint that building the stage asks for. A
restored stage therefore opens no model file, and the same parts serve a peer.

- **Read, not mapped.** A mapping would save the copy, but its pages can be evicted and read again from a damaged disk
  after their verification. It also has no huge pages, and a killed process frees small pages before it resets its
  connections.
- **The key has a digest of the whole backend's source,** so nobody has to remember a version number. An upgrade packs
  once more, and cannot fetch from the nodes that it replaces.
- **The file is written after the stage is ready,** without a final sync, because the checksums reveal a torn file.

## Peers

A node sends from memory, so it needs no disk. It sends to two nodes at a time, and the holders then triple in each
round. The transfer uses the delay-based window of the KV copies, so it does not fill the queue of a link that carries
tokens. A wrong part excludes that peer, and the verified parts stay.

- **Two downloaders, not one.** The planner answers a slow load by starting a second node. With one downloader, that
  node would wait for the slow one.
- **Wrong guess:** a node that knows of no other unloaded node need not wait for gossip. In the simulator, all of eight
  nodes that started together then downloaded, because each had synced only with its seed. Now every download waits
  2 s, beside the compilation, and two of the eight download.
- **Overdue loads.** A load was overdue at twice the others' time, which is now a second or two. The time therefore
  counts from the latest advertised progress.
- A peer that packed wrong bytes with matching checksums, say with faulty memory, passes them on. It would also serve
  wrong tokens itself, and no stage compares its results with another's.

## What each change gains

| Change | Before | After | Runs |
|---|---|---|---|
| The manifest | 21 s of hashing in each process | 8 s once for each model, on three cores | One |
| Packing on all cores, with the compiled quantizer | 8 s with imports | 1.1 to 1.2 s, and 0.5 s of imports | Three |
| The weight cache, `int8` | 3.2; 2.4; 2.7 s | 2.0; 1.4; 1.7 s | Above |
| The weight cache, `int4` | 3.8 s | 1.7 s | One |
| Compiled unpacking and interleaving of GGUF blocks, 2.3 GB | 10.2 s | 1.7 s | One and two |
| Compiling in three processes | Over 13 s | 4.5 s | One, at different loads |
| Not using ml_dtypes 0.7.0 | 0.8 to 1.0 s for its import | 0.004 s with 0.6.0 | Four and one |

- **Wrong guess:** threads scale because numpy releases the GIL. With 2,300 small expert matrices, three cores took 10.2 s
  and one core 9.3 s, because each panel needed 15 short calls. Two small kernels replaced them.
- ml_dtypes 0.7.0 spends its import in numpy's `PyUFunc_AddPromoter`. The first row of the result uses that version.
- **Cost of sending:** while a stage on two cores sent 2 GB in 2.5 to 3.1 s, its median token time rose from 67-71 ms to
  96-109 ms. The longest gap was 143 ms.
