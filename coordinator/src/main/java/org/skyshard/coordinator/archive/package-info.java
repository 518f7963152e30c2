/** Writes, checks and lists the archives of releases. */
package org.skyshard.coordinator.archive;
