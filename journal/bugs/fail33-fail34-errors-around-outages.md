# FAIL33 and FAIL34: wrong errors around outages (open)

Each showed in one run of `82860a8e`, at a load average of about 110 on 32 cores. Neither has a fix or a test, and neither lost data or gave a wrong answer.

| ID | found by | symptom | probable cause |
| --- | --- | --- | --- |
| FAIL33 | The fault test, seed 9702 | The only peer was killed 1.4 s after a coordinator's partition from the workers had ended. Within 0.5 s, five queries were redirected to that peer. | The coordinator had no answer from the workers yet, so it concluded that it reached no node. |
| FAIL34 | An independent model-written check of request histories | While three of four workers were down, two lookups got 503 after 15 s, with "the ID index is reachable, but did not answer". | Not traced. The error should name the unreachable shards. |
