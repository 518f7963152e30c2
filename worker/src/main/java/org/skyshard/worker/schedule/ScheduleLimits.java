package org.skyshard.worker.schedule;

/**
 * The resources that a {@link ScanSchedule} divides.
 *
 * @param threadCount the scan threads, in each of the two sets
 * @param readCount the reads that may run at once. As many Open and Plan steps may run beside them.
 * @param bufferBytes the read buffers of all segments
 */
public record ScheduleLimits(int threadCount, int readCount, long bufferBytes) {}
