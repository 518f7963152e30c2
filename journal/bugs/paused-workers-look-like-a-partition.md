# Paused workers made a coordinator believe that it was cut off

**Symptom.** On 300 workers, coordinators logged at least nine times that they were cut off, without any fault. Each time, their
young queries restarted on a peer, and the silence timeout was halved for 10 s.

**Cause.** With two workers silent for 700 ms, the coordinator asked a peer whether it reached one of them, and forwarded if any two
were still silent right after the answer. The peer's probe waits 300 ms and was repeated at once, so one was nearly always pending when
a paused machine resumed. Its workers then answered all coordinators within milliseconds, in any order, and the peer often won.

**Fix.** `LinkChecks` asks about each silent worker separately, from 150 ms of silence on and without waiting. A link has failed only if that
same worker stays silent for 350 ms after it answered the peer, or for 1 s if all silent workers share a failure domain. The request starts earlier than
before, so a real partition is still detected after 700 ms of silence. The log now names the workers, or the release, that caused the decision.

Ignoring a single failure domain altogether was rejected, since a lasting partition from one machine should still be forwarded. Requiring two failed links was
rejected too: one failed link and one dead worker can hold both replicas of a chunk.

**Test.** `ForwardingEvidenceTest`.
