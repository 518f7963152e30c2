/** The threads that read and execute shared scans, in the order that the schedule package chooses. */
package org.skyshard.worker.convoy;
