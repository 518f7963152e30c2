/** Decides what a worker's scans read and execute next. It has no threads, locks, files or system clock. */
package org.skyshard.worker.schedule;
