/** Admission, jobs, stage scheduling and releases. */
package org.skyshard.coordinator;
