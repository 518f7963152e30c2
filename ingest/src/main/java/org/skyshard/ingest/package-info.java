/** File readers, the catalog generator and partitioning. */
package org.skyshard.ingest;
