/** Personal tables and the results of jobs, as tables that queries read. */
package org.skyshard.coordinator.job.table;
