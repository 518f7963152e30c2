/** What a worker does for one unit of each phase of a load. */
package org.skyshard.ingest.unit;
