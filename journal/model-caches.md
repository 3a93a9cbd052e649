# The caches of a model's code, files and tokens

Two caches served what their keys did not describe: [kernels](bugs/damaged-kernel-cache.md) and
[weights](bugs/edited-model-copy.md). So we listed the others, and read the code of each. "Run" means that a test or a
script damages the cache or makes it stale.

| Cache | Key | Lifetime | Against damage and staleness | Run |
|---|---|---|---|---|
| Kernels, on disk | CPU target, versions of Python, numba and llvmlite, the kernels' source, the kernel's name | Until deleted | XXH3 of each file before each load; then the self-test | Yes |
| Packed weights, on disk | Fingerprint, stage, and the inodes and change times of sampled files. The index has the CPU class and a digest of the code. | Least recently used, within `weight_cache_mib` | XXH3 of the index and of each 512 KiB | Yes |
| Packed weights, in a peer's memory | Fingerprint, stage, CPU class, digest of the code | While the stage is loaded | The same checksums, computed at packing | Yes |
| Manifest beside a directory | File name, size, modification time | Until the file changes | XXH3 of the record. For another inode: 64 samples, then the stage's tensors. | Yes |
| Manifest in the user's cache | Resolved path, size, both times, inode | Until the file changes; sampled checksums also until the other manifest does | XXH3 of the record | Yes |
| Digests of text files, in memory | Path, inode, size, change time | The process | A changed file is refused | Read |
| The Hub's files | Repository, commit, file name | Until deleted | The Hub's digest, then XXH3 of each 256 KiB at each read | Yes |
| Checksums of the Hub's files | Repository, commit, file name | Until deleted | XXH3 of the record; after a mismatch the whole file is verified | Yes |
| GGUF headers from the Hub | Repository, commit, file name | Until deleted | XXH3 of the record. The digest is in the fingerprint, and packing compares it with the file's. | Read |
| Commit of a revision | Repository, revision | Until the Hub answers otherwise; without `revision`, until deleted | No checksum. Another commit or list of optional files gives another fingerprint. | Yes |
| Chunks of a partial download | None: a file without a name | One load | A peer's checksums | Yes |
| Tokenized segments, in an entry node's memory | SHA-256 of the cache namespace, the fingerprint and the text | The request's retention, a DELETE, or 256 MiB | The namespace separates API keys, and a DELETE retires it | Read |

What remains:

- A file is taken as unchanged if its inode, size and both times are. A read-only image that fixes all four, mounted at
  the same path beside a persistent user cache, defeats that.
- The tokenizers library's cache of words [is now off](bugs/shared-word-cache.md).
