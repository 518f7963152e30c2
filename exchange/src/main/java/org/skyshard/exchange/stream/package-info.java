/** Carries the tasks of one coordinator on one worker over a single call, with one heartbeat. */
package org.skyshard.exchange.stream;
