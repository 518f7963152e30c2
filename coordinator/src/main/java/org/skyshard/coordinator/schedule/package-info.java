/** Assigns the units of each stage to nodes, and retries them. */
package org.skyshard.coordinator.schedule;
