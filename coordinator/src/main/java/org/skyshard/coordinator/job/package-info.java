/** Runs, checkpoints, resumes, repairs and expires asynchronous jobs. */
package org.skyshard.coordinator.job;
