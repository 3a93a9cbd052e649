# A completion that the client had received became `failed`

- **Found by:** The project's own records.
- **Symptom:** No disk could write at the end of a stream. The driver and the stages then died, and the request ended
  with `stage_unavailable`.
- **Cause:** Only the driver's memory had the completion. A draining store also refused every write.
- **Fix:** Before the client gets a finish event that no two stores confirmed, the driver sends the completion to the
  other holders, which keep it in memory and in their checkpoints. Every later decision adopts it unless another outcome
  was proposed. A draining store writes decisions.
- **Test:** `test_completion_that_a_client_received_survives_full_disks_and_the_loss_of_its_driver`
- **Cost:** Its status is 503 until two stores can write.
