/** Partial results, the chunk ledger and the shuffle. */
package org.skyshard.exchange;
