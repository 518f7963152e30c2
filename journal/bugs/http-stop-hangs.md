# The HTTP server's stop could hang

**Found by** one of three complete test runs, in which a test of the `tap` module never returned from stopping its server.

## Cause
In the thread dump, Jetty's selector was closing all connections, and waited in `SendCallback.cancel` for a write to be cancelled. The request's own thread was writing its
error document, and waited for that write. No lock of ours was involved. We did not reproduce the race, and do not know whether 0.3.0 has it.

## Change
`HttpListener.close` waits at most 10 s for Jetty, and the node then continues its shutdown. This bounds the hang; it does not remove the race, and has no test.
