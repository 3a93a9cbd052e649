# A view of one member confirmed a DELETE

**Found by** the project's own records, and reproduced by an independent tester (a model). Two of three entry nodes got SIGTERM, and the
third confirmed a DELETE. A restore of its backup brought the content back with no error.

**Cause.** Drains shrink a view to one member, whose majority is itself.

**Fix.** Such a view refuses a cancel or a DELETE with 503, before it stops a stream or erases anything. The proposer checks again for
each attempt, because the view can shrink during the call.

Erasing locally and answering 503 was rejected: the client's retry would get 404, which confirms a DELETE.

**Tests.** `tests/entry/test_single_member.py`.

**Cost.** With one entry node left, nothing can be cancelled or deleted until a second one starts. Requests still end and expire.
