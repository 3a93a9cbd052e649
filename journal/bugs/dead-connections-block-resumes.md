# A caller's dead connections blocked its resumes until the answers were erased

**Found by** an independent tester (a model). 48 streams with long prompts stalled without a reset, and their answers ended. Every resume got
`response_budget_exceeded` until the `store: false` answers were erased, 60 s later. The connections are reset only after 300 s.

**Cause.** [The response budget](responses-without-a-budget.md) exempted a resume only while its request ran.

**Fix.** It refuses only new prompts, and reads of a whole stored answer. **Twins:** an idempotent retry was checked as a new prompt, and a read of a
`store: false` answer or of a running stream without `Last-Event-ID` could be refused too.

**Not built.** Closing the request's stalled connection at a resume. It would keep the bound, but two slow readers would end each other's responses.

**Test.** `tests/api/test_resume_over_budget.py`.

**Cost.** The exempt calls count against the budget, but only the connection limit bounds them, as in 0.5.0. A new prompt with an `Idempotency-Key` takes one
lookup before it is refused.
