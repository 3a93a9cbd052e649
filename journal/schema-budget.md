# Everyday schemas were refused as too complex

- **Found by:** An independent tester (a model).
- **Symptom:** One tool with four integer ranges got 400. Release 0.3.0 served it.
- **Cause:** A check that missed a small allowance of fuel was charged for a large one: a quarter of the request's
  budget, for 5 ms of work.
- **Fix:** Fuel is not charged, because the process's limit of CPU time bounds it. The budget and the limit on rules are
  four times as large. A comparison with 0.3.0 on 466 schemas, most of them from Pydantic, also found `^(?i)` and
  `[+--]` in patterns.
- **Test:** `test_many_tools_with_ranges_and_nested_objects_are_accepted`
- **Cost:** Two of those schemas still get 400 where 0.3.0 accepted them: `minProperties: 2` on an open object, which it
  did not enforce, and a limit of 50 words with `maxLength: 2000`.
