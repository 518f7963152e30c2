# HANG24: the metadata store stayed down after a network outage

- **Found by:** an independent model-run test that dropped the members' packets for 60 s.
- **Symptom:** All members stayed `electing` for 50 s after the outage, or for minutes if a firewall had discarded their idle connections.
- **Cause:** ZooKeeper replaces an election connection only after an I/O error, so votes waited for TCP's retransmission timer.
- **Fix:** A member that has no role at two checks, 2 s apart, closes and reopens its election connections.
- **Cost:** A connection to each member every 2 s while there is no leader.
- **Test:** `ElectionRecoveryTest.replacesAnElectionConnectionThatDeliversNothing`.
