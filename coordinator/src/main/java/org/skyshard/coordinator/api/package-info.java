/** The query and job services that a coordinator offers to the HTTP layer. */
package org.skyshard.coordinator.api;
