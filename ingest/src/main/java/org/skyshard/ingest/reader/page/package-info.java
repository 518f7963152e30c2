/** Rewrites Parquet pages that are too large for the heap. */
package org.skyshard.ingest.reader.page;
