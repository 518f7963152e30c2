/** An input file and its division into splits. */
package org.skyshard.ingest.reader.input;
