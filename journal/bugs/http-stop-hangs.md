# The HTTP server's stop could hang

**Found by** one of three complete test runs, in which a test of the `tap` module never returned from stopping its server.

## Cause
In the thread dump, Jetty 12.1.15's selector was closing all connections, and waited in `SendCallback.cancel` for a write to be cancelled. The request's own thread was writing its
error document, and waited for that write. No lock of ours was involved.

The hang needs a write that has failed, as to a client that has left, but has not yet returned. `IteratingCallback.abort` then keeps the write's failure as its cause, so the
cancellation never learns that it is complete. `FailStopConnectorTest` holds a write in that state; without the change, its stop hangs.

## Options
| option | result |
| --- | --- |
| Wait at most 10 s for the stop (427457f7) | Bounded the hang, but left two threads blocked. Removed. |
| Jetty 12.1.17 | Not tried: its parent POM could not be resolved. |
| Close the sockets before the connections (chosen) | A closed socket fails its pending write without a cancellation, and the selector skips its connection. A socket that opens during the stop is closed at once. |
