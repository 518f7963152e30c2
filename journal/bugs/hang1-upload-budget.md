# HANG1: a small upload waited for the whole upload budget

**Found by** an independent model-run test of overload.

**How it showed.** While one user's slow query held a 3 MB upload, another's 8 kB Parquet file waited for its end, and all later uploads queued behind that one.

**Cause.** A table above three times its file's size was decoded again with a reservation of the whole budget. `BufferBudget` served requests in order of arrival,
with no share for each user, and a waiting request did not notice that its client had left.

**Fix.** The reservation doubles until the table fits. `BufferBudget`, which also bounds downloads and forms, uses `AdmissionQueue` weighted by bytes, with a
separate queue for requests of up to 4 MiB. An upload leaves the queue when its client disconnects.
A client that stops sending a form is disconnected after 15 s if another request waits for its memory.

**Cost.** A highly compressed upload is decoded up to three times over. One user's concurrent downloads get three quarters of `download_memory_bytes`.
Each budget has an additional eighth for small requests. An upload that really needs more than the free memory still waits, and larger ones than 4 MiB wait behind it.

**Test.** `BufferBudgetTest`, `RequestMemoryTest.readsACompressedUploadWhileAnotherQueryHoldsItsUpload` and `disconnectsAStalledSenderWhoseMemoryAnotherNeeds`.
