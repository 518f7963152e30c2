# WRONG10: stored rows were labelled with the current release

- **Found by** an independent model-run test of clients and of the console.
- **Symptom.** Rows of dr1 in `mydb` or `myjobs` came with `Skyshard-Release: dr2`.
- **Cause.** A query that pinned no release named the current one.
- **Fix.** It names none.
- **Cost.** A program can no longer learn the current release from `SELECT 1`.
- **Test.** `JobRequestTest.namesNoReleaseForTheRowsOfAPersonalTable`.
