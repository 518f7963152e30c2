/** Job records and leases in the metadata store, and the views of them that clients see. */
package org.skyshard.coordinator.job.store;
