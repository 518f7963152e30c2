# A running member kept no log if the second of two close forced starts omitted it

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** A paused member that the second of two forced starts within 500 s omitted had no copy of its log in `replaced/`.
- **Cause.** It recognized a forced start by an epoch increment above 500, but the increment is only the number of seconds between the two.
- **Fix.** After a forced start, a running member keeps a copy at any increment above 3.
- **Cost.** In such a store, a running member that misses three elections keeps a needless copy. An increment of at most 3 still keeps none.
- **Test.** `MemberIdentityTest.runningMemberKeepsItsLogAtSecondForcedStartWithCloseEpoch`.
