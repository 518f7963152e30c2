/** A coordinator's view of other nodes' health and clocks. */
package org.skyshard.coordinator.node;
