# WRONG26: `job status` reported another job, and `query -` changed literals

**Found by** an independent model-run test of the fixes of WRONG7 and WRONG8.

| symptom | cause | fix |
| --- | --- | --- |
| `job status ""`, as after a failed `JOB=$(...)`, printed the newest job's phase. A well-formed login page gave exit status 0, or endless polling. | An empty ID selects the job list, and the parser took any document. | Such an ID is an error, and so is a document with another root element. |
| `query -` replaced bytes that were not UTF-8, and refused a byte order mark. | The decoder substituted U+FFFD. | Malformed input is an error, and the mark is removed. |

**Tests.** `ClientCommandTest`.
