# A replaced member expired the answers of a group that closed again

**Found by** the project's own records. A replaced member of a closed group ran while all members were off. Their reboot closed the group again, so the
store took its rows for another history's, and imported the tombstones of its own clock.

**Cause.** A view did not say which closed views it descends from.

**Fix.** A view lists the clock and the last epoch of its 16 latest closed ancestors. A store whose view had a successor there drops its early expiries, and
imports the rest by the group's time.

**Test.** `test_clock_of_a_replaced_member_expires_no_answer_of_a_group_that_closes_again_without_it`.

**Cost.** About 12 bytes in the view for each further closing. A store that misses more than 16 closings behaves as before.
