/** Writes, stores and fetches partial results. */
package org.skyshard.exchange.partial;
