# HANG13: stalled senders of small bodies kept the memory for query texts

- **Found by.** A lead from a model's reading of the budgets, confirmed by the test below.
- **Symptom.** Hundreds of clients that announce a form below 85 kB, or a multipart body below 256 KiB, and then send nothing make further queries of that size and user wait for the idle timeout.
- **Cause.** Stalled senders were disconnected only if they held a transfer buffer. These hold only a reservation for their text.
- **Fix.** The same rule applies to that reservation.
- **Test.** `RequestMemoryTest.disconnectsAStalledSenderOfASmallMultipartQuery`.
