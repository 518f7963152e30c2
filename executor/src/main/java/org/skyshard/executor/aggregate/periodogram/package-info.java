/** The highest peak of a Lomb-Scargle periodogram. journal/period-search.md derives the error bounds. */
package org.skyshard.executor.aggregate.periodogram;
