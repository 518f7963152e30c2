/** Derives the filters that find the rows of a scan before its other columns are read. */
package org.skyshard.worker.prefilter;
