package org.skyshard.worker.convoy;

import org.skyshard.worker.schedule.ScheduleLimits;

/**
 * The resources of a worker's convoys.
 *
 * @param sharing whether queries share convoys. Turning it off only serves to measure what sharing gains: see
 *     journal/convoy-policy.md.
 * @param idlePriority whether any other thread preempts a scan thread at once, which shortens the tail of interactive
 *     latency. Other busy processes then starve the scans, so it is off by default for a worker that binds to loopback,
 *     which shares its machine. See journal/convoy-policy.md.
 */
public record ConvoySettings(ScheduleLimits limits, boolean sharing, boolean idlePriority) {}
