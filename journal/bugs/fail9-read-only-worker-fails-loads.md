# FAIL9: one worker with a read-only disk failed every load

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** Health passed, and each of ten attempts of a load chose that worker and failed.
- **Cause.** A worker without a writable disk still answered, and nothing reported its state.
- **Fix.** It reports that state. Loads and moves avoid it, staging does not need it, and health fails until it is drained. It
  keeps serving its replicas, which may be the only ones. A value-added catalog still needs every worker of its parent.
- **Cost.** One new field in two messages.
- **Test.** `ReplicaSafetyTest.loadsWithoutWorkerWhoseDiskIsNotWritable`.
