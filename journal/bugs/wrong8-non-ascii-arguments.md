# WRONG8: non-ASCII arguments were corrupted outside a UTF-8 locale

**Found by** an independent model-run test of clients and security.

**How it showed.** Under cron or in a container without a locale, `skyshard query "... WHERE name = 'α Cen'"` counted 0 instead of 1.

**Cause.** The JVM decodes its arguments in the locale's character set, which is then ASCII, and replaces other bytes with U+FFFD.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the locale is ASCII or not installed. Every command refuses an argument that still has U+FFFD.

**Cost.** One `locale` process for each command. A query that needs U+FFFD itself must come from standard input.

**Tests.** `ClientCommandTest.passesUtf8ArgumentsWithoutAUtf8Locale` and `refusesAnArgumentThatCouldNotBeDecoded`.
