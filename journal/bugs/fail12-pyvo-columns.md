# FAIL12: with accounts, pyvo could not read a table's columns

**Found by** an independent model-run test of clients and security.

**How it showed.** `service.tables["dr1.object"]` raised 401, although queries worked.

**Cause.** pyvo asks for `detail=min`, and then requests each table without its session.

**Fix.** A server that refuses anonymous callers ignores `detail=min`, as VOSI allows.

**Cost.** A larger table list on such a server.

**Test.** `AuthenticationTest.listsAllColumnsIfASecondRequestWouldNeedCredentials`.
