# `job result --output-directory` failed while its parts were only queued

**Found by** an independent model-run test of the clients.

**How it showed.** While two users' slow downloads held a coordinator's download memory, a third user's command ended after 6 minutes with "Read timed out".

**Cause.** A queued download sends no byte. A part had three attempts of 2 minutes, and lacked the repetition that a whole result has.

**Fix.** Both use one method, which repeats a request that timed out before its headers as long as the coordinator answers `/health`.

**Cost.** A part leaves a paused coordinator after 3.5 minutes instead of 2, and a queued part stays with its coordinator.

**Test.** `TapClientTimeoutTest.repeatsAQueuedPartDownloadWhileTheCoordinatorAnswers` and `failsIfTheCoordinatorIsSilent`.
