/** Column names, type inference and value conversion, which all formats share. */
package org.skyshard.ingest.reader.column;
