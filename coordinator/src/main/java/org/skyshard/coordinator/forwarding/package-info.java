/** Answers queries on a coordinator that is cut off from the workers or from the metadata quorum. */
package org.skyshard.coordinator.forwarding;
