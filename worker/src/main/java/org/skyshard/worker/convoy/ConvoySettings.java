package org.skyshard.worker.convoy;

/**
 * The resources of a worker's convoys.
 *
 * @param readCount the reads that are offered to the disks at once
 * @param bufferBytes the read buffers of all scans
 * @param sharing whether queries share convoys. Turning it off only serves to measure what sharing gains: see
 *     journal/convoy-policy.md.
 * @param idlePriority whether any other thread preempts a scan thread at once, which shortens the tail of interactive
 *     latency. Off by default because other busy processes then starve the scans; turn it on when the machine runs only
 *     Skyshard. See journal/convoy-policy.md.
 */
public record ConvoySettings(int threadCount, int readCount, long bufferBytes, boolean sharing, boolean idlePriority) {}
