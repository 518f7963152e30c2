# Paused workers made a coordinator believe that it was cut off

**Symptom.** On 300 workers, coordinators logged at least nine times that they were cut off, without any fault. Each time, their
young queries restarted on a peer, and the silence timeout was halved for 10 s.

**Cause.** With two workers silent for 700 ms, the coordinator asked a peer whether it reached one of them, and forwarded if any two
were still silent right after the answer. The peer's probe waits 300 ms and was repeated at once, so one was nearly always pending when
a paused machine resumed. Its workers then answered all coordinators within milliseconds, in any order, and the peer often won.

**Fix.** `LinkChecks` asks about each silent worker separately, from 150 ms of silence on and without waiting. A link has failed only if that
same worker stays silent for 550 ms after it answered the peer. The request starts earlier than
before, so a real partition is still detected after 700 ms of silence. The log now names the workers, or the release, that caused the decision.

The first fix waited 350 ms, or 1 s if all silent workers shared a failure domain. That delayed the detection to 1.15 s, and weakened the promise in `guarantees.md`.
The race lasts milliseconds, so the longest wait that fits into the silence timeout now serves both cases.

Ignoring a single failure domain altogether was rejected, since a lasting partition from one machine should still be forwarded. Requiring two failed links was
rejected too: one failed link and one dead worker can hold both replicas of a chunk.

**Measured.** Three of six workers were stopped together 30 times, for 0.8 to 1.8 s, under 200 lookups per second on two coordinators. Single runs on 4 cores:

| | believed to be cut off | forwarded requests |
| --- | --- | --- |
| 68db5a18: warm JVMs; new JVMs with only the fast compiler | 19; 21 | 761; 662 |
| with the fix, new JVMs with only the fast compiler | 0 | 0 |
| with the fix, new JVMs whose optimizing compilers overloaded the cores | 3 | 0 |

Real partitions are not detected later. In the fault test with seven partitions of a coordinator (seed 1, no violation), the slowest lookup during the last six took
0.07 to 0.81 s, against 0.04 to 0.93 s with the old selector. During the first, in cold JVMs, it took 2.3 s against 3.5.

**Left.** In the overloaded run, lookups took up to 7 s. Two of its three decisions were "no node answers", and one named a worker that was not paused. Probes run on virtual threads, so
a coordinator's own backlog probably looks like silence. Counting the answers to lookups would help, but could delay the redirection on a flapping link.

**Test.** `ForwardingEvidenceTest`.
