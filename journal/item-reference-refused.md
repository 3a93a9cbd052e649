# `item_reference` got 400

- **Found by:** An independent tester (a model).
- **Symptom:** The Vercel AI SDK's default provider failed on the second turn.
- **Cause:** That type of input item was not supported.
- **Fix:** The entry node looks the response up, and inserts its item. See [client-defaults.md](client-defaults.md).
- **Test:** `test_reference_gives_the_prompt_of_the_item_itself`
- **Cost:** One lookup for each earlier answer.
