/** Writes standard Parquet, and decodes the subset of it that the writer produces. See docs/storage.md. */
package org.skyshard.storage.parquet;
