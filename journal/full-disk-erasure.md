# Erasing on a full disk

A full store refused every write, so it kept and served a deleted prompt, and DELETE failed once all stores were full.

- A higher page limit is enough only if the log itself filled the disk. Another program can take the room of the write-ahead
  log, so the store owns a reserve file, and frees it when an erasure gets `SQLITE_FULL`.
- A full store could not pass the first page of a feed, because its cursor also acknowledges fsyncs. `read_cursor` separates
  the two.
- A disk whose fsyncs fail has no room to reserve. Its tombstones stay in memory and hide their rows.

A resume at a distant driver returned tokens after DELETE. A lookup in each resume would slow every failover, so DELETE
waits for all responsive holders instead. A silent one costs it 2 s.
