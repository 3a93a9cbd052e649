# A union of an object and a long bounded string gets 400 (open)

**Found by** an independent tester (a model). In Qwen3-Coder's format, a string with a `maxLength` of 255 or more beside an object is refused.
Before, 2,000 was accepted.

**Cause.** The longer `_CONTAINER_PREFIXES`, which keep a string such as `{name} hi`, make that string's pattern too expensive.

**Not attempted.** That fix stays, because the old bug changed a value with status 200, and this one is an error.
