/** Encodings of the values in a page. */
package org.skyshard.storage.parquet.encoding;
