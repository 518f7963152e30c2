/** Which replica scans each chunk, and which columns the workers cache. Only speed depends on either. */
package org.skyshard.coordinator.assignment;
