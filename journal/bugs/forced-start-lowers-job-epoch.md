# A forced start that loses two takeovers fails the executing job (no broken promise)

- **Found by.** An independent model-run test of the operator's tools, once.
- **Symptom.** The job ended in ERROR with "query ... has epoch 3, but the request has 2".
- **Cause.** The forced start lost both takeovers, and the workers still remembered the later epoch.
- **Not changed.** A majority of the members had lost their disks, and the job reported its failure. Adopting the workers' epoch would let a former owner pass the fence.
