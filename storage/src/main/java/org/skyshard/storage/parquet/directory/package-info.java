/** The page directory, which locates a page without reading the Parquet footer. */
package org.skyshard.storage.parquet.directory;
