/** Tokenizes delimited text, and detects its delimiter and header. */
package org.skyshard.ingest.reader.csv;
