# Idempotency keys

## Problem
If a keep-alive connection closes before the first byte of a response, Chromium resends the POST. In a model-run test through a proxy that
dropped responses, one click created two jobs, reported a successful `CREATE TABLE` as failed, or dropped a table that another client had
created in between. Only the client knows that two requests are one, so it has to name the request.

## Decision
`/job-keys/XX/HASH` holds the ID of the record that has the key; the hash covers the user and the key. `JobStore` derives the entry's
creation and deletion from each change of a record, like pins, so they share its commit, and the metadata store decides between concurrent repeats.
A new key costs two reads and one more operation in the existing commit, whatever the user's history. Only a repeat or a refusal needs a write barrier.

A synchronous statement's job is deleted at once, and `DROP TABLE` deletes the job that created the table. That commit therefore moves a
statement's key to an **outcome record**: an unlisted job record without files, which the ordinary sweep expires after an hour. Users
cannot delete these records, which count towards their share of the metadata store, so the period is short.

`DESTRUCTION`, `EXECUTIONDURATION` and `PHASE=RUN` were up to three further commits after the creation. They are now part of it, since a repeat
could not tell a half-applied request from a job that its user had changed since.

## Alternatives
These were rejected by reasoning, and not built or measured.

| option | why not |
| --- | --- |
| Derive the job's ID from the key | An ID contains its minute of creation, and is the secret that protects an anonymous job. |
| Search the user's jobs for the key | The cost grows with the history, and two coordinators can both find nothing. |
| Keep a synchronous job, unlisted | A `DROP` must still delete the creating job, after which a late repeat creates the table again. |
| Keep the key in the tombstone | Every sweep visits every tombstone. |
| Store the outcome in the key's entry | It needs a second sweep with its own index. |
| Answer a repeat of a disconnected statement with "cancelled" | A broken connection is the usual reason for a repeat, so most retries of a long statement would fail. It had no effect, so its key is freed. |

## Limits
- The request digest covers the parsed uploads in their stored encoding. If two versions parse or encode a file differently, a repeat across them gets 409, and no second effect.
- A coordinator of 295433e3 ignores the header, and deletes a job without its key's entry. Such an entry counts as free, and stays until its key is used again.
