/** The read path of scans: buffers, sequential reads and the column cache. */
package org.skyshard.storage.scan;
