# A forwarded result of any width was sent as one message

- **Found by** reading the code for the cause of CRASH5.
- **Symptom.** Not observed: 10,000 wide rows would be held whole on both coordinators.
- **Cause.** Only the row count decided whether the rows travel in the header.
- **Fix.** A result above 1 MiB is streamed.
- **Cost.** The first MiB of such a result is read twice.
- **Test.** `PeerServiceTest`.
