/** The partitioning of the sky into chunks. */
package org.skyshard.ingest.partition;
